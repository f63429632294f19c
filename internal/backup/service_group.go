package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// serviceGroup is the services of one archive and prefix. Each member holds the lease of a name without a database,
// so the list of lock states, which a round needs anyway, shows the live ones.
type serviceGroup struct {
	catalog    *catalog.Catalog
	namePrefix string
}

func newServiceGroup(copier *Copier) (serviceGroup, error) {
	id, err := copier.Archive.ComputeID()
	return serviceGroup{copier.Catalog, copier.Prefix + ".picket-backup/" + id + "/"}, err
}

// runAsMember holds the first free name for the duration of action.
func (g serviceGroup) runAsMember(ctx context.Context, action func(member string, checkLease func() error) error) error {
	for number := 0; ; number++ {
		member, isMember := g.namePrefix+strconv.Itoa(number), false
		err := g.catalog.RunWithLease(ctx, member, func(checkLease func() error) error {
			isMember = true
			return action(member, checkLease)
		})
		if isMember || !errors.Is(err, quorum.ErrLocked) && !errors.Is(err, commitlog.ErrBrokenChain) {
			return err
		}
	}
}

func (g serviceGroup) listMembers(states []wire.LockState, self string) []string {
	members := []string{self}
	for _, state := range states {
		if strings.HasPrefix(state.Name, g.namePrefix) && state.Name != self && !state.Lock.IsReleased && state.RemainingLease > 0 {
			members = append(members, state.Name)
		}
	}
	return members
}

// selectShare uses rendezvous hashing, so a member that joins or leaves moves only its own share. A member keeps
// a deleted database while hasLiveState holds, because the member of its series may never have seen it in a listing.
func selectShare(targets []target, members []string, self string, hasLiveState func(archive.Series) bool) []target {
	return slices.DeleteFunc(targets, func(assigned target) bool {
		if assigned.name == "" && hasLiveState(assigned.series) {
			return false
		}
		// An owner knows only the name, and the series of a deleted database has none.
		key := cmp.Or(assigned.name, assigned.series.ID)
		return self != slices.MaxFunc(members, func(a, b string) int {
			return cmp.Compare(wire.RankBackupMember(key, a), wire.RankBackupMember(key, b))
		})
	})
}
