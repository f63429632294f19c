package security

import (
	"os"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

const (
	publicFileMode = 0o644
	keyFileMode    = 0o600
)

// KeyPair is a certificate and its private key, both in PEM format.
type KeyPair struct {
	Certificate []byte
	Key         []byte
}

// ReadKeyPair reads the files that KeyPair.Save wrote. It does not parse them.
func ReadKeyPair(certificatePath, keyPath string) (KeyPair, error) {
	certificate, err := os.ReadFile(certificatePath)
	if err != nil {
		return KeyPair{}, err
	}
	key, err := os.ReadFile(keyPath)
	return KeyPair{Certificate: certificate, Key: key}, err
}

// Save replaces both files. Only the owner can read the key.
func (p KeyPair) Save(certificatePath, keyPath string) error {
	if err := durable.WriteFile(keyPath, p.Key, keyFileMode); err != nil {
		return err
	}
	return durable.WriteFile(certificatePath, p.Certificate, publicFileMode)
}
