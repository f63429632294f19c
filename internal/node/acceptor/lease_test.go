package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	ownerToken, otherToken = 11, 22
	lockEpoch              = 5
	leaseExpiry            = 100
)

// lockObject is a lock at lockEpoch with a lease until leaseExpiry.
type lockObject struct {
	Lease
	lock wire.Lock
}

func createLockObjects() (held, inherited, released lockObject) {
	held.lock = wire.Lock{Epoch: lockEpoch, Owner: wire.Owner{Token: ownerToken}}
	held.GrantUntil(leaseExpiry, ownerToken)
	inherited, released = held, held
	inherited.InheritUntil(leaseExpiry / 2)
	released.lock.IsReleased = true
	return held, inherited, released
}

func TestCheckAcquire(t *testing.T) {
	held, inherited, released := createLockObjects()
	var member Member
	member.AssumeLeases(leaseExpiry)
	renewed := held
	renewed.RenewUntil(2 * leaseExpiry)
	for name, test := range map[string]struct {
		object       lockObject
		epoch, token uint64
		now          time.Duration
		expected     wire.Status
	}{
		"new database":                       {lockObject{Lease: member.NewLease()}, 1, otherToken, 0, wire.StatusOK},
		"assumed lease":                      {lockObject{member.NewLease(), held.lock}, 6, ownerToken, 99, wire.StatusLeaseHeld},
		"before the expiry":                  {held, 6, otherToken, 99, wire.StatusLeaseHeld},
		"at the expiry":                      {held, 6, otherToken, 100, wire.StatusOK},
		"after a renewal":                    {renewed, 6, otherToken, 199, wire.StatusLeaseHeld},
		"same epoch of another owner":        {held, 5, otherToken, 100, wire.StatusStaleEpoch},
		"lower epoch":                        {held, 4, ownerToken, 100, wire.StatusStaleEpoch},
		"retry of the holder":                {held, 5, ownerToken, 0, wire.StatusOK},
		"higher epoch of the holder":         {held, 6, ownerToken, 0, wire.StatusOK},
		"inherited lease":                    {inherited, 6, ownerToken, 99, wire.StatusLeaseHeld},
		"released lock":                      {released, 6, otherToken, 0, wire.StatusOK},
		"late request after the own release": {released, 6, ownerToken, 0, wire.StatusStaleEpoch},
	} {
		t.Run(name, func(t *testing.T) {
			request := &wire.Acquire{Epoch: test.epoch, Owner: wire.Owner{Token: test.token}}
			requireStatus(t, test.expected, test.object.CheckAcquire(test.object.lock, request, test.now))
		})
	}
}

func TestAdmitClaim(t *testing.T) {
	held, inherited, released := createLockObjects()
	for name, test := range map[string]struct {
		object         lockObject
		epoch, token   uint64
		expected       wire.Status
		needsGrant     bool
		expectedHolder uint64
	}{
		"holder":                       {held, 5, ownerToken, wire.StatusOK, false, ownerToken},
		"holder of an inherited lease": {inherited, 5, ownerToken, wire.StatusOK, false, ownerToken},
		"lower epoch":                  {inherited, 4, ownerToken, wire.StatusStaleEpoch, false, 0},
		"after the release":            {released, 5, ownerToken, wire.StatusStaleEpoch, false, ownerToken},
		"winner of the same epoch":     {inherited, 5, otherToken, wire.StatusOK, true, 0},
		"higher epoch":                 {held, 6, otherToken, wire.StatusOK, true, ownerToken},
	} {
		t.Run(name, func(t *testing.T) {
			needsGrant, err := test.object.AdmitClaim(test.object.lock, &wire.Claim{Epoch: test.epoch, Token: test.token})
			requireStatus(t, test.expected, err)
			require.Equal(t, test.needsGrant, needsGrant)
			require.Equal(t, Lease{expiry: leaseExpiry, holderToken: test.expectedHolder}, test.object.Lease)
		})
	}
}

func TestRelease(t *testing.T) {
	held, inherited, released := createLockObjects()
	for name, test := range map[string]struct {
		object                  lockObject
		epoch, token            uint64
		isWithdrawn, isReleased bool
		expectedWrite           wire.Status
	}{
		"holder":                            {held, 5, ownerToken, false, true, wire.StatusOK},
		"repeated":                          {released, 5, ownerToken, false, false, wire.StatusOK},
		"other owner":                       {held, 0, otherToken, false, false, wire.StatusOK},
		"contender":                         {held, 0, ownerToken, true, false, wire.StatusLeaseExpired},
		"contender with an inherited lease": {inherited, 0, ownerToken, true, false, wire.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			const now = leaseExpiry - 1
			isWithdrawn := test.object.WithdrawGrant(test.object.lock, &wire.Claim{Epoch: test.epoch, Token: test.token}, now)
			require.Equal(t, test.isWithdrawn, isWithdrawn)
			require.Equal(t, test.isReleased, !isWithdrawn && CanRelease(test.object.lock, test.token))
			requireStatus(t, test.expectedWrite, test.object.CheckExpiry("orders", now))
		})
	}
}
