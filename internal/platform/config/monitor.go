package config

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	minLease       = 500 * time.Millisecond
	minDownTimeout = time.Second
	maxStripeSize  = 1 << 30
)

// Duration is a time.Duration that JSON holds as a string such as "1m30s".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	*d = Duration(duration)
	return err
}

// Monitor is the configuration of a monitor.
type Monitor struct {
	Credentials
	// Name selects this monitor's entry in Monitors.
	Name string `json:"name"`
	// ListenAddress and PeerListenAddress are the local addresses to bind. They default to those of the entry.
	ListenAddress     string        `json:"listen_address,omitempty"`
	PeerListenAddress string        `json:"peer_listen_address,omitempty"`
	DataDirectory     string        `json:"data_directory"`
	Monitors          []MonitorPeer `json:"monitors"`
	// MetricsAddress is the HTTP address for metrics and health checks. Empty disables them.
	MetricsAddress string `json:"metrics_address,omitempty"`
	FailureTimeouts
	// InitialMap is used once, when the monitors first start.
	InitialMap InitialMap `json:"initial_map"`
}

// MonitorPeer is the name and the addresses of one monitor.
type MonitorPeer struct {
	Name string `json:"name"`
	// Address serves nodes and clients; PeerAddress serves the other monitors' etcd.
	Address     string `json:"address"`
	PeerAddress string `json:"peer_address"`
	Zone        string `json:"zone,omitempty"`
}

// FailureTimeouts is monitor.Timeouts in a file.
type FailureTimeouts struct {
	DownTimeout    Duration `json:"down_timeout"`
	PromoteTimeout Duration `json:"promote_timeout"`
	LostTimeout    Duration `json:"lost_timeout"`
}

// InitialMap holds the settings that are fixed for the life of a cluster, and its first nodes.
type InitialMap struct {
	Lease Duration `json:"lease"`
	// StripeSize is in bytes.
	StripeSize uint64 `json:"stripe_size"`
	ShardCount uint8  `json:"shard_count"`
	GroupCount uint32 `json:"group_count"`
	// Nodes is indexed by ID-1.
	Nodes []InitialNode `json:"nodes"`
}

// InitialNode is one node of the first map.
type InitialNode struct {
	Address   string `json:"address"`
	Rack      string `json:"rack,omitempty"`
	HostLabel string `json:"host,omitempty"`
	Zone      string `json:"zone,omitempty"`
	Weight    uint32 `json:"weight,omitempty"`
}

// CreateMap returns the cluster's first map.
func (i *InitialMap) CreateMap() (*placement.Map, error) {
	if i.StripeSize == 0 || i.StripeSize%placement.BlockSize != 0 || i.StripeSize > maxStripeSize {
		return nil, fmt.Errorf("stripe size is %d bytes, expected a multiple of %d up to %d", i.StripeSize, placement.BlockSize, maxStripeSize)
	}
	if time.Duration(i.Lease) < minLease {
		return nil, fmt.Errorf("lease is %v, expected %v or more", i.Lease, minLease)
	}
	nodes := make([]placement.Node, len(i.Nodes))
	for index, node := range i.Nodes {
		nodes[index] = placement.Node{Address: node.Address, Rack: node.Rack, HostLabel: node.HostLabel, Zone: node.Zone, Weight: node.Weight}
	}
	layout := placement.Layout{GroupCount: i.GroupCount, StripeBlockCount: uint32(i.StripeSize / placement.BlockSize), ShardCount: i.ShardCount}
	return placement.CreateMap(layout, time.Duration(i.Lease), nodes)
}

// GetSelf returns this monitor's entry in Monitors, or the zero value if there is none.
func (m *Monitor) GetSelf() MonitorPeer {
	if index := slices.IndexFunc(m.Monitors, func(peer MonitorPeer) bool { return peer.Name == m.Name }); index >= 0 {
		return m.Monitors[index]
	}
	return MonitorPeer{}
}

// GetPaths implements PathHolder.
func (m *Monitor) GetPaths() []*string { return append(m.Credentials.GetPaths(), &m.DataDirectory) }

// Validate implements Validator.
func (m *Monitor) Validate() error {
	switch {
	case m.GetSelf().Name == "":
		return fmt.Errorf("name %q has no entry in monitors", m.Name)
	case m.DataDirectory == "":
		return errors.New("data_directory is empty")
	case time.Duration(m.DownTimeout) < minDownTimeout:
		return fmt.Errorf("down timeout is %v, expected %v or more", m.DownTimeout, minDownTimeout)
	case m.PromoteTimeout <= 0 || m.LostTimeout <= 0:
		return fmt.Errorf("promote timeout (%v) and lost timeout (%v) must be positive", m.PromoteTimeout, m.LostTimeout)
	}
	errs := []error{m.Credentials.Validate()}
	for _, peer := range m.Monitors {
		errs = append(errs, validateZone(peer.Zone), validateAddresses("monitors", peer.Address, peer.PeerAddress))
	}
	return errors.Join(errs...)
}
