package lease

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// panickingNetwork answers the first request for the map, and panics on every other request.
type panickingNetwork struct{}

func (panickingNetwork) Send(_ transport.Endpoint, _ transport.TrafficClass, request wire.Message, completion transport.Completion) {
	if getMap, isGetMap := request.(*wire.GetMap); !isGetMap || getMap.Since > 0 {
		panic("injected panic")
	}
	completion.Complete(&wire.Reply{Body: &wire.MapUpdate{Update: placement.Update{
		Version: 1, Layout: placement.Layout{GroupCount: 1, ShardCount: 1, StripeBlockCount: 1}, LeaseDuration: time.Second,
		Nodes:  []placement.Node{{ID: 1}, {ID: 2}, {ID: 3}},
		Groups: []placement.Group{{Members: []placement.Member{{Node: 1}, {Node: 2}, {Node: 3}}}},
	}}}, nil)
}

// homeSelector is a GroupSelector that keeps every log in its home group.
type homeSelector struct{}

func (homeSelector) ListGroups() []placement.GroupIndex    { return nil }
func (homeSelector) UpdateTargets(*cluster.View, []*Lease) {}

func TestPanicInBackgroundFailsTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := cluster.NewClient(cluster.Options{Network: panickingNetwork{}, Clock: func() time.Duration { return 0 }, Seeds: make([]transport.Endpoint, 1)})
		defer client.AwaitBackground()
		defer client.CancelBackground()
		require.NoError(t, client.EnsureMap(t.Context()))
		manager := NewManager(client, homeSelector{})
		// The second renewal shows that the renewal goroutine survives the first.
		for index, startTask := range []func(*Lease){(*Lease).StartRenewals, (*Lease).StartRenewals, (*Lease).startReacquisition} {
			lease := manager.NewLease("orders", false)
			lease.SetLog(fixedLog{})
			startTask(lease)
			if err := lease.CheckLease(); !errors.Is(err, ErrFailed) || !strings.Contains(err.Error(), "injected panic") {
				t.Errorf("after task %d CheckLease returned %v, expected ErrFailed with the panic", index, err)
			}
		}
	})
}
