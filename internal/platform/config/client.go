package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

// EnvironmentVariable holds the default path of the client configuration.
const EnvironmentVariable = "PICKET_CONFIG"

// The values of Client.Share and of the URI parameter share.
const (
	ShareHost    = "host"
	ShareProcess = "process"
)

// maxCacheSizeMiB is diskcache.MaxSize.
const maxCacheSizeMiB = 64 << 20

// Client is the content of client.json and admin.json.
type Client struct {
	Credentials
	// Nodes and Monitors are the addresses from which the cluster map is first fetched.
	Nodes    []string `json:"nodes,omitempty"`
	Monitors []string `json:"monitors,omitempty"`
	// AddressOverrides maps a server's address to the one to dial instead, such as a proxy's.
	AddressOverrides map[string]string `json:"address_overrides,omitempty"`
	// Zone is the zone of this machine. Reads prefer its nodes.
	Zone string `json:"zone,omitempty"`
	// MemoryBudgetMiB limits the process's block cache and memtables. 0 selects the default.
	MemoryBudgetMiB int `json:"memory_budget_mib,omitempty"`
	// CacheDirectory and CacheSizeMiB configure the process's disk cache. Without them it has none.
	CacheDirectory string `json:"cache_directory,omitempty"`
	CacheSizeMiB   int    `json:"cache_size_mib,omitempty"`
	// HasPersistentCache keeps the disk cache's files for later processes.
	HasPersistentCache bool `json:"persistent_cache,omitempty"`
	// Share is the default of the URI parameter share. sqlitevfs/sharing.c reads it too.
	Share string `json:"share,omitempty"`
}

// LoadClient reads the client configuration at path, or at $PICKET_CONFIG if path is empty.
func LoadClient(path string) (*Client, error) {
	if path == "" {
		path = os.Getenv(EnvironmentVariable)
	}
	if path == "" {
		return nil, fmt.Errorf("no configuration file given: set %s or the config option to the path of client.json", EnvironmentVariable)
	}
	client, err := Load[Client](path)
	if err != nil {
		return nil, err
	}
	// The credentials of a symbolic link may lie beside its target.
	if _, err := os.Stat(client.KeyFile); errors.Is(err, os.ErrNotExist) {
		if targetPath, err := filepath.EvalSymlinks(path); err == nil {
			return Load[Client](targetPath)
		}
	}
	return client, nil
}

// GetPaths implements PathHolder.
func (c *Client) GetPaths() []*string { return append(c.Credentials.GetPaths(), &c.CacheDirectory) }

// Validate implements Validator.
func (c *Client) Validate() error {
	if len(c.Nodes)+len(c.Monitors) == 0 {
		return errors.New("nodes and monitors are both empty, expected at least one address")
	}
	if c.Share != "" && c.Share != ShareHost && c.Share != ShareProcess {
		return fmt.Errorf("share is %q, expected host or process", c.Share)
	}
	if c.MemoryBudgetMiB < 0 {
		return fmt.Errorf("memory_budget_mib is %d, expected 0 or more", c.MemoryBudgetMiB)
	}
	if c.CacheDirectory == "" && c.CacheSizeMiB != 0 {
		return fmt.Errorf("cache_directory is empty, expected a directory for cache_size_mib %d", c.CacheSizeMiB)
	}
	if c.CacheDirectory == "" && c.HasPersistentCache {
		return errors.New("cache_directory is empty, expected a directory for persistent_cache")
	}
	if c.CacheDirectory != "" && (c.CacheSizeMiB < 1 || c.CacheSizeMiB > maxCacheSizeMiB) {
		return fmt.Errorf("cache_size_mib is %d, expected 1 to %d for cache_directory %q", c.CacheSizeMiB, maxCacheSizeMiB, c.CacheDirectory)
	}
	return errors.Join(c.Credentials.Validate(), validateZone(c.Zone), validateAddresses("nodes", c.Nodes...), validateAddresses("monitors", c.Monitors...))
}

// NewNetwork returns a transport client with the credentials and address overrides of c. The caller closes it.
func (c *Client) NewNetwork() (*transport.Client, error) {
	tlsConfig, err := c.LoadTLS()
	if err != nil {
		return nil, err
	}
	revocations, err := c.LoadRevocations()
	if err != nil {
		return nil, err
	}
	options := transport.ClientOptions{AddressOverrides: c.AddressOverrides, Revocations: revocations}
	if c.Supplied != nil {
		options.GetRenewalDelay = c.Supplied.GetRenewalDelay
	}
	return transport.NewClient(tlsConfig, options), nil
}

// ListNodeEndpoints returns the endpoints of Nodes.
func (c *Client) ListNodeEndpoints() []transport.Endpoint {
	return listEndpoints(c.Nodes, transport.AnyNodeName)
}

// ListMonitorEndpoints returns the endpoints of Monitors.
func (c *Client) ListMonitorEndpoints() []transport.Endpoint {
	return listEndpoints(c.Monitors, transport.AnyMonitorName)
}
