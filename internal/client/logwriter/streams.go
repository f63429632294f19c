package logwriter

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/forwarder"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Streams holds what the writers of one process share: a stream for each group, and the choice among the groups.
type Streams struct {
	client          *cluster.Client
	busyRecordCount int
	// hedgeCredit is the budget for hedged appends; see hedgeCost.
	hedgeCredit atomic.Int64
	selector    groupSelector
	forwarder   *forwarder.Forwarder

	mutex   sync.Mutex
	byGroup map[placement.GroupIndex]*stream
}

// NewStreams returns the streams of client.
func NewStreams(client *cluster.Client) *Streams {
	s := &Streams{
		client: client, busyRecordCount: cmp.Or(client.BusyRecordCount, defaultBusyRecordCount),
		selector: groupSelector{client: client}, byGroup: map[placement.GroupIndex]*stream{}, forwarder: forwarder.New(client),
	}
	s.hedgeCredit.Store(maxHedgeCredit)
	return s
}

// GetSelector returns the selector that the lease manager must update.
func (s *Streams) GetSelector() lease.GroupSelector { return &s.selector }

// GetForwarder returns the forwarder of all writers.
func (s *Streams) GetForwarder() *forwarder.Forwarder { return s.forwarder }

// GetRecordCount returns the number of records in all frames so far.
func (s *Streams) GetRecordCount() int64 { return s.selector.recordCount.Load() }

func (s *Streams) getStream(index placement.GroupIndex) *stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byGroup[index] == nil {
		s.byGroup[index] = &stream{client: s.client, shared: s, groupIndex: index}
	}
	return s.byGroup[index]
}
