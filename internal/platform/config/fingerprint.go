package config

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
)

// LoadFingerprint returns a hash of the settings and of the content of the credential files.
// It is the same for every link to a configuration, and for every copy of it.
func (c *Client) LoadFingerprint() (string, error) {
	content := *c
	content.Share = "" // A URI can set it too.
	for _, path := range content.Credentials.GetPaths() {
		data, err := os.ReadFile(*path)
		if err != nil {
			return "", fmt.Errorf("load the credentials: %w", err)
		}
		*path = string(data)
	}
	encoded, err := json.Marshal(content)
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}
