package config

import (
	"fmt"
	"regexp"
)

var labelPattern = regexp.MustCompile(`^[\pL\pN._/:-]+$`)

// ValidateLabel rejects a stray character, which would split a failure domain in two.
func ValidateLabel(key, value string) error {
	if !labelPattern.MatchString(value) {
		return fmt.Errorf("%s is %q, expected letters, digits and . _ / : -", key, value)
	}
	return nil
}

func validateZone(zone string) error {
	if zone == "" {
		return nil
	}
	return ValidateLabel("zone", zone)
}
