// Package deployment writes the configuration files and certificates of a cluster.
//
// A directory holds client.json, admin.json, node-i.json and monitor-i.json,
// their certificates in certificates/, and the signing key in authority/. Node i
// has ID i+1. Paths in the files are relative, so the directory can be moved.
package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gofrs/flock"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

// The names of the two client configurations that every cluster has.
const (
	ClientName = "client"
	AdminName  = "admin"
)

const (
	authorityDirectory   = "authority"
	certificateDirectory = "certificates"
)

// Directory is the path of a directory of configuration files.
type Directory string

// GetServerName returns the name of the node or monitor with index.
func GetServerName(role transport.Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }

// GetPath returns the path of a file in d.
func (d Directory) GetPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// GetConfigPath returns the path of the configuration with name.
func (d Directory) GetConfigPath(name string) string { return d.GetPath(name + ".json") }

// HasConfig reports whether the configuration with name exists.
func (d Directory) HasConfig(name string) bool { return hasFile(d.GetConfigPath(name)) }

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// ListServers returns the indexes of the nodes or monitors that have a configuration, in order.
func (d Directory) ListServers(role transport.Role) ([]int, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	var indexes []int
	for _, entry := range entries {
		index, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(entry.Name(), string(role)+"-"), ".json"))
		if err == nil && index >= 0 && entry.Name() == GetServerName(role, index)+".json" {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes, nil
}

// lockAuthority waits for other commands that issue certificates, which could choose the same node ID or overwrite a revocation.
func (d Directory) lockAuthority() (unlock func(), err error) {
	lock := flock.New(d.GetPath(authorityDirectory, "lock"))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock the certificate authority of %s: %w", d, err)
	}
	return func() { _ = lock.Close() }, nil // The exit releases it too.
}

func (d Directory) loadAuthority() (*security.Authority, error) {
	return security.LoadAuthority(d.GetPath(authorityDirectory))
}

func getCredentials(name string) config.Credentials {
	return config.Credentials{
		AuthorityFile:   filepath.Join(certificateDirectory, security.AuthorityCertificateName),
		CertificateFile: filepath.Join(certificateDirectory, name+".crt"),
		KeyFile:         filepath.Join(certificateDirectory, name+".key"),
	}
}

func (d Directory) resolveCredentials(name string) config.Credentials {
	credentials := getCredentials(name)
	for _, path := range credentials.GetPaths() {
		*path = d.GetPath(*path)
	}
	return credentials
}

// configFile is a configuration to write, with the identity of its certificate.
type configFile struct {
	name    string
	peer    transport.Peer
	content config.Validator
}

// writeFiles validates every file before it writes the first.
func (d Directory) writeFiles(authority *security.Authority, files ...configFile) error {
	for _, file := range files {
		if err := errors.Join(file.content.Validate(), file.peer.Validate()); err != nil {
			return fmt.Errorf("%s: %w", file.name, err)
		}
	}
	for _, file := range files {
		if err := d.resolveCredentials(file.name).Issue(authority, assignName(file.peer, file.name)); err != nil {
			return err
		}
		if err := config.Save(d.GetConfigPath(file.name), file.content); err != nil {
			return err
		}
	}
	return nil
}
