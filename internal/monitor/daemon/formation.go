package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/pumice-fleetworks/picket/internal/monitor/etcdstore"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A formation is the etcd cluster that a majority of monitors with empty directories starts. Its token keeps its
// Raft log apart from those of earlier formations, which have the same addresses, terms and indexes.
const (
	formationTokenFile = "formation_token"
	// replacedMemberDirectory keeps the latest store that the monitor has given up.
	replacedMemberDirectory = "member.replaced"
)

var errUnusableStore = errors.New("this monitor's store is unusable")

// inspectDirectory sets isBlank and formationToken while etcd does not run.
func (d *daemon) inspectDirectory() error {
	if !etcdstore.HasData(d.settings.DataDirectory) {
		d.formationToken.Store(1 + rand.Uint64N(math.MaxUint64))
		d.isBlank.Store(true)
		return nil
	}
	content, err := os.ReadFile(filepath.Join(d.settings.DataDirectory, formationTokenFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	token, _ := strconv.ParseUint(string(content), 10, 64) // An earlier release has the token 0. A wrong one is harmless once there is a map.
	d.formationToken.Store(token)
	return nil
}

// saveFormationToken adds the token to the options of a monitor with an empty directory, and keeps it for a restart before the first map.
func (d *daemon) saveFormationToken(options *etcdstore.Options) error {
	if !d.isBlank.Load() {
		return nil
	}
	options.FormationToken = d.formationToken.Load()
	return durable.WriteFile(filepath.Join(d.settings.DataDirectory, formationTokenFile), strconv.AppendUint(nil, options.FormationToken, 10), 0o644)
}

// selectFormationToken returns the lowest token of the monitors that have started etcd, or else the lowest proposal.
// Monitors that have seen different reports may disagree, which checkStore resolves.
func selectFormationToken(reports []*wire.MonitorReport) uint64 {
	var started, proposed []uint64
	for _, report := range reports {
		if report != nil && report.StoreID != 0 {
			started = append(started, report.FormationToken)
		} else if report != nil {
			proposed = append(proposed, report.FormationToken)
		}
	}
	if len(started) > 0 {
		return slices.Min(started)
	}
	return slices.Min(proposed)
}

// checkStore returns errUnusableStore if the monitor with the report self can safely start again with an empty store, and needs to.
// peers has the reports of the other monitors, with nil for one that does not answer.
func (d *daemon) checkStore(self *wire.MonitorReport, hasQuorum bool, peers []*wire.MonitorReport) error {
	hasLeader, areIntact := false, true
	for _, peer := range peers {
		areIntact = areIntact && peer != nil && peer.StoreID == self.StoreID && peer.HasMap && !peer.IsDamaged
		if peer == nil {
			continue
		}
		hasLeader = hasLeader || peer.IsLeader
		// A leader proves that a majority has left this monitor's formation for good.
		isPreferred := peer.IsLeader || !self.HasMap && !peer.HasMap && peer.FormationToken < self.FormationToken
		if !hasQuorum && peer.StoreID != 0 && peer.StoreID != self.StoreID && isPreferred {
			return fmt.Errorf("%w: it has the etcd cluster ID %x, and the other monitors have formed %x", errUnusableStore, self.StoreID, peer.StoreID)
		}
	}
	// The others must be a quorum without this monitor, or they could not admit it.
	if self.IsDamaged && hasLeader && areIntact && len(peers) > 1 && !d.hasReplacedDamagedStore {
		d.hasReplacedDamagedStore = true
		return fmt.Errorf("%w: it is damaged, and all other monitors are intact", errUnusableStore)
	}
	return nil
}

// replaceStore moves the stopped member aside, so that the monitor joins like one that has lost its disk.
func (d *daemon) replaceStore(reason error) error {
	directory := d.settings.DataDirectory
	destination := filepath.Join(directory, replacedMemberDirectory)
	d.logger.Warn("joining again with an empty store", "reason", reason, "previous_store", destination)
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(directory, "member"), destination); err != nil {
		return err
	}
	if err := durable.SyncDirectory(directory); err != nil {
		return err
	}
	return d.inspectDirectory()
}
