package security

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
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
	if err := WriteFile(keyPath, p.Key, keyFileMode); err != nil {
		return err
	}
	return WriteFile(certificatePath, p.Certificate, publicFileMode)
}

// WriteFile replaces path atomically and durably, and creates its directory.
// The file gets mode even if it existed with a wider one.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	if err := replaceFile(path, content, mode); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, content []byte, mode os.FileMode) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
