package clientreports

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	maxServiceCount = 1024
	// maxServiceCountPerIdentity keeps the holder of one certificate from filling the table.
	maxServiceCountPerIdentity = 256
)

// BackupServices holds the latest announcements of the backup services. Each now is on one monotonic clock that is not negative.
// The zero value is empty. It is safe for concurrent use.
type BackupServices struct {
	lastExpiry atomic.Int64

	mutex         sync.Mutex
	announcements []announcement
}

type announcement struct {
	wire.BackupService
	expiry    time.Duration
	isRevoked func() bool
}

// isListed keeps a revoked service for as long as an owner can still send to it without a new listing.
func (a announcement) isListed(now time.Duration) bool {
	return now < a.expiry || now < a.expiry+wire.AnnouncementLifetime && a.isRevoked()
}

// HasService takes no lock.
func (b *BackupServices) HasService(now time.Duration) bool { return int64(now) < b.lastExpiry.Load() }

// AddService replaces the previous announcement of that member by peer.
func (b *BackupServices) AddService(peer *transport.Peer, isRevoked func() bool, service wire.BackupService, now time.Duration) error {
	if size := max(len(service.Group), len(service.Member), len(service.NamePrefix), len(service.Address)); size > wire.MaxNameSize {
		return fmt.Errorf("%w: a field of the backup service has %d bytes, expected at most %d", wire.StatusInvalid, size, wire.MaxNameSize)
	}
	// Otherwise a tenant could join the operator's group, and divert the records of its databases from that backup.
	if !peer.CanAccess(service.Group) {
		return fmt.Errorf("%w: the certificate allows %s, not the backup group %q", wire.StatusDenied, peer.DescribeAccess(), service.Group)
	}
	service.Identity = peer.GetURI().String()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.announcements = slices.DeleteFunc(b.announcements, func(a announcement) bool {
		return !a.isListed(now) || a.Identity == service.Identity && a.Group == service.Group && a.Member == service.Member
	})
	identityCount := 0
	for _, known := range b.announcements {
		if known.Identity == service.Identity {
			identityCount++
		}
	}
	if len(b.announcements) >= maxServiceCount || identityCount >= maxServiceCountPerIdentity {
		return fmt.Errorf("%w: a node lists at most %d backup services, and %d for one certificate", wire.StatusOverloaded, maxServiceCount, maxServiceCountPerIdentity)
	}
	b.announcements = append(b.announcements, announcement{service, now + wire.AnnouncementLifetime, isRevoked})
	b.lastExpiry.Store(int64(now + wire.AnnouncementLifetime))
	return nil
}

// ListServices returns those whose announcements have not expired, except those of other tenants.
// A revoked one has no identity, so that owners drop it at once. They would keep it for a while after an empty list.
func (b *BackupServices) ListServices(peer *transport.Peer, now time.Duration) *wire.BackupServiceList {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	list := &wire.BackupServiceList{}
	if peer.IsReadOnly {
		return list // It has no commits to forward, and asks only for wire.BackupServiceList.Time.
	}
	for _, known := range b.announcements {
		if known.isListed(now) && peer.CanAccessSome(known.NamePrefix) {
			if known.isRevoked() {
				known.Identity = ""
			}
			list.Services = append(list.Services, known.BackupService)
		}
	}
	return list
}
