package config

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	minWriteBufferMiB = 1
	maxMiBPerSecond   = 1 << 20
	maxWriteBufferMiB = 1 << 20
	// A read cache of minReadCacheMiB holds no page.
	minReadCacheMiB = 0.001
	maxReadCacheMiB = 1 << 22
)

// Node is the configuration of a storage node.
type Node struct {
	Credentials
	ID placement.NodeID `json:"id"`
	// ListenAddress is the local address to bind. LoadNode defaults it to Address.
	ListenAddress string `json:"listen_address,omitempty"`
	// Address is the one that clients and other nodes dial.
	Address string `json:"address"`
	// HostLabel names the node's host, where its address and its kernel do not identify it.
	HostLabel string `json:"host,omitempty"`
	// Zone is the failure domain above the rack.
	Zone string `json:"zone,omitempty"`
	// Weight is the node's share of the data, relative to the other nodes. 0 selects the size of its disk in GiB.
	Weight uint32 `json:"weight,omitempty"`
	// DiskSizeGiB replaces the size that the node's file system had at its last start, which an empty directory must roughly have. 0 selects that size.
	DiskSizeGiB float64 `json:"disk_size_gib,omitempty"`
	// Rack is the failure domain above the host.
	Rack          string   `json:"rack,omitempty"`
	DataDirectory string   `json:"data_directory"`
	Monitors      []string `json:"monitors"`
	// MetricsAddress is the HTTP address for metrics and health checks. Empty disables them.
	MetricsAddress string `json:"metrics_address,omitempty"`
	// WriteBufferMiB is the size of the buffered deltas at which compactions start. 0 selects the default.
	WriteBufferMiB float64 `json:"write_buffer_mib,omitempty"`
	// ReadCacheMiB is the size of the node's own cache for small reads. 0 selects the default.
	ReadCacheMiB float64 `json:"read_cache_mib,omitempty"`
	// RepairMiBPerSecond limits the rate at which the node copies shards, and ScrubMiBPerSecond sets that of its scrubber. 0 selects the default.
	RepairMiBPerSecond int `json:"repair_mib_per_second,omitempty"`
	ScrubMiBPerSecond  int `json:"scrub_mib_per_second,omitempty"`
	// GuaranteedRepairMiBPerSecond is the rate that missing copies get whatever the latency of commits is. 0 selects the default.
	GuaranteedRepairMiBPerSecond int `json:"guaranteed_repair_mib_per_second,omitempty"`
}

// LoadNode reads the node configuration at path.
func LoadNode(path string) (*Node, error) {
	node, err := Load[Node](path)
	if err == nil && node.ListenAddress == "" {
		node.ListenAddress = node.Address
	}
	return node, err
}

// CheckCertificate returns an error unless the certificate is that of this node, which its peers would otherwise reject.
func (n *Node) CheckCertificate() error {
	peer, err := n.LoadPeer()
	if expected := (transport.Peer{Role: transport.RoleNode, Node: n.ID}); err == nil && peer != expected {
		return fmt.Errorf("certificate_file %s has the identity %s, expected %s", n.CertificateFile, peer.GetURI(), expected.GetURI())
	}
	return err
}

// ListMonitorEndpoints returns the endpoints of Monitors.
func (n *Node) ListMonitorEndpoints() []transport.Endpoint {
	return listEndpoints(n.Monitors, transport.AnyMonitorName)
}

// GetPaths implements PathHolder.
func (n *Node) GetPaths() []*string { return append(n.Credentials.GetPaths(), &n.DataDirectory) }

// Validate implements Validator.
func (n *Node) Validate() error {
	switch {
	case n.ID == 0:
		return errors.New("id is 0, expected 1 or more")
	case n.DataDirectory == "":
		return errors.New("data_directory is empty")
	case len(n.Monitors) == 0:
		return errors.New("monitors is empty, expected at least one address")
	case n.RepairMiBPerSecond < 0 || n.RepairMiBPerSecond > maxMiBPerSecond:
		return fmt.Errorf("repair_mib_per_second is %d, expected 0 to %d", n.RepairMiBPerSecond, maxMiBPerSecond)
	case n.GuaranteedRepairMiBPerSecond < 0 || n.GuaranteedRepairMiBPerSecond > maxMiBPerSecond:
		return fmt.Errorf("guaranteed_repair_mib_per_second is %d, expected 0 to %d", n.GuaranteedRepairMiBPerSecond, maxMiBPerSecond)
	case n.ScrubMiBPerSecond < 0 || n.ScrubMiBPerSecond > maxMiBPerSecond:
		return fmt.Errorf("scrub_mib_per_second is %d, expected 0 to %d", n.ScrubMiBPerSecond, maxMiBPerSecond)
	case n.ReadCacheMiB != 0 && (n.ReadCacheMiB < minReadCacheMiB || n.ReadCacheMiB > maxReadCacheMiB):
		return fmt.Errorf("read_cache_mib is %g, expected 0 or %g to %d", n.ReadCacheMiB, minReadCacheMiB, maxReadCacheMiB)
	case n.WriteBufferMiB != 0 && (n.WriteBufferMiB < minWriteBufferMiB || n.WriteBufferMiB > maxWriteBufferMiB):
		return fmt.Errorf("write_buffer_mib is %g, expected 0 or %d to %d", n.WriteBufferMiB, minWriteBufferMiB, maxWriteBufferMiB)
	}
	return errors.Join(n.Credentials.Validate(), validateZone(n.Zone), validateAddresses("address", n.Address), validateAddresses("monitors", n.Monitors...))
}
