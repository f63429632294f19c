package quorum

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

type panickingNetwork struct{}

func (panickingNetwork) Send(transport.Endpoint, transport.Lane, wire.Message, transport.Completion) {
	panic("injected panic")
}

func TestPanicInBackgroundFailsTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(Options{Network: panickingNetwork{}, Clock: func() time.Duration { return 0 }})
		defer client.Close()
		client.view.Store(&clusterView{
			Map: &placement.Map{
				Layout: placement.Layout{GroupCount: 1}, LeaseDuration: time.Second,
				Nodes: make([]placement.Node, 1), Groups: []*placement.Group{{Members: []placement.Member{{Node: 1}}}},
			},
			peers: []*peer{{}}, endpoints: make([]transport.Endpoint, 1),
		})
		// The second renewal shows that the client's renewal goroutine survives the first.
		for index, startTask := range []func(*Session){(*Session).startRenewals, (*Session).startRenewals, (*Session).startReacquisition} {
			session := client.newSession("orders")
			startTask(session)
			if err := session.CheckLease(); !errors.Is(err, ErrFailed) || !strings.Contains(err.Error(), "injected panic") {
				t.Errorf("after task %d CheckLease returned %v, expected ErrFailed with the panic", index, err)
			}
		}
	})
}
