package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
)

// cloneTimeout extends the bound of P4 for a command, which is several opens, checkpoints and batches.
const cloneTimeout = 4 * operationTimeout

// derived is the model of a name for snapshots or clones. One worker uses it at a time.
type derived struct {
	catalog.Reference
	// The name has one of contents, or a state of source from minState on, or no database if mayBeAbsent.
	contents    [][]byte
	source      *database
	minState    history.State
	mayBeAbsent bool
}

func (d *derived) getLockName() string {
	if d.Label == "" {
		return d.Name
	}
	return placement.GetSnapshotName(d.Name, d.Label)
}

func (d *derived) isAbsent() bool { return d.mayBeAbsent && d.contents == nil && d.source == nil }

// observeContent checks a read, which ends all uncertainty.
func (d *derived) observeContent(content []byte, exists bool) error {
	isExpected := d.mayBeAbsent
	if exists {
		isExpected = slices.ContainsFunc(d.contents, func(expected []byte) bool { return bytes.Equal(expected, content) }) ||
			d.source != nil && d.source.hasHadContent(content, d.minState)
	}
	if !isExpected {
		return fmt.Errorf("%w: %v has %d bytes that start with %x, and existence %v", errWrongContent, d.Reference, len(content), content[:min(len(content), headerSize)], exists)
	}
	if *d = (derived{Reference: d.Reference, mayBeAbsent: !exists}); exists {
		d.contents = [][]byte{content}
	}
	return nil
}

// hasHadContent reports whether content is that of minState or of a later attempt to commit.
func (d *database) hasHadContent(content []byte, minState history.State) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(content) == 0 {
		return d.lastEmptiedState >= minState
	}
	state := history.State(binary.LittleEndian.Uint64(content))
	return state >= minState && d.contentHashes[state] == xxh3.Hash(content)
}

// noteAttempt precedes each commit or delete.
func (d *database) noteAttempt(state history.State, content []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.contentHashes[state] = xxh3.Hash(content); len(content) == 0 {
		d.lastEmptiedState = d.lastState
	}
}

func (d *database) noteOutcome(commit history.Commit) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if commit.Outcome == history.Acknowledged {
		d.lastAcknowledgedState = max(d.lastAcknowledgedState, commit.State)
	}
	if commit.Outcome == history.Rejected {
		delete(d.contentHashes, commit.State)
	}
}

func (c *client) getCatalog() *catalog.Catalog { return catalog.New(c.quorumClient, c.manager) }

func (c *client) runCommand(verb string, d *derived, command func(*catalog.Catalog) error) error {
	var cloneErrors []error
	if verb == "create" || verb == "restore" {
		cloneErrors = []error{quorum.ErrPinLost}
	}
	err := c.runOperation(fmt.Sprint(verb, " ", d.Reference), cloneTimeout, func() error { return command(c.getCatalog()) }, cloneErrors...)
	if err == nil {
		c.cluster.addCount("commands: "+verb, 1)
	}
	return err
}

// useDerived verifies the content of d under its lease, and then calls use unless d does not exist.
func (c *client) useDerived(d *derived, use func(*volume.Volume) error) error {
	return c.runCommand("open", d, func(*catalog.Catalog) error {
		opened, err := c.manager.Open(c.ctx, d.getLockName(), quorum.OpenOptions{Creates: true, DefersCreation: true})
		if err != nil {
			return err
		}
		defer func() { _ = opened.Close(c.ctx) }() // It may fail as any operation may.
		content, err := io.ReadAll(io.NewSectionReader(opened, 0, opened.GetSize()))
		if err == nil {
			err = d.observeContent(content, opened.Exists())
		}
		if err != nil || !opened.Exists() {
			return err
		}
		c.checkPositions(d.getLockName(), opened, content, comparedPositionCount)
		return use(opened)
	})
}

func (c *client) verifyDerived(d *derived) error {
	return c.useDerived(d, func(*volume.Volume) error { return nil })
}

// cloneDatabase creates d, which is absent, from a database that any client may be writing.
func (c *client) cloneDatabase(source *database, d *derived) error {
	source.mutex.Lock()
	d.source, d.minState = source, source.lastAcknowledgedState
	source.mutex.Unlock()
	return c.createDerived(catalog.Reference{Name: source.name}, d)
}

func (c *client) createDerived(source catalog.Reference, d *derived) error {
	return c.runCommand("create", d, func(databases *catalog.Catalog) (err error) {
		if d.Label == "" {
			_, err = databases.CloneDatabase(c.ctx, source, d.Name)
		} else {
			_, err = databases.CreateSnapshot(c.ctx, d.Name, d.Label)
		}
		d.mayBeAbsent = err != nil
		return err
	})
}

func (c *client) deleteDerived(d *derived) error {
	d.mayBeAbsent = true
	return c.runCommand("delete", d, func(databases *catalog.Catalog) (err error) {
		if d.Label == "" {
			err = databases.DeleteDatabase(c.ctx, d.Name, true)
		} else {
			err = databases.DeleteSnapshot(c.ctx, d.Name, d.Label)
		}
		if err == nil {
			d.contents, d.source = nil, nil
		}
		return err
	})
}

// changeContent records an attempt to give d content, and returns err.
func (d *derived) changeContent(content []byte, err error) error {
	if err == nil {
		d.contents = nil
	}
	d.contents = append(d.contents, content)
	return err
}

// cloner uses one clone, its snapshot, and one snapshot of each database.
type cloner struct {
	worker
	clone, cloneSnapshot *derived
	snapshots            []*derived
}

func (w *workload) runCloner(c *client, random generator) {
	addDerived := func(name, label string) *derived {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.derived = append(w.derived, &derived{Reference: catalog.Reference{Name: name, Label: label}, mayBeAbsent: true})
		return w.derived[len(w.derived)-1]
	}
	name := c.name + "/clone"
	r := &cloner{worker: worker{workload: w, client: c, random: random}, cloneSnapshot: addDerived(name, "label"), clone: addDerived(name, "")}
	for _, model := range w.cluster.databases {
		r.snapshots = append(r.snapshots, addDerived(model.name, c.name))
	}
	for r.sleepRandomly(2*time.Second, 4) {
		_ = r.runStep() // runOperation has checked the error.
	}
}

func (r *cloner) runStep() error {
	index := r.random.IntN(len(r.snapshots))
	target := drawElement(r.random, r.snapshots[index], r.clone, r.clone, r.cloneSnapshot)
	if err := r.client.verifyDerived(target); err != nil {
		return err
	}
	switch choice := r.random.IntN(4); {
	case target.isAbsent() && target == r.cloneSnapshot:
		return r.cloneDerived(r.clone, target)
	case target.isAbsent() && target == r.clone && choice < 2:
		return r.cloneDerived(r.snapshots[index], target)
	case target.isAbsent():
		return r.client.cloneDatabase(r.cluster.databases[index], target)
	case choice == 0:
		r.cloneSnapshot.mayBeAbsent = r.cloneSnapshot.mayBeAbsent || target == r.clone
		return r.client.deleteDerived(target)
	case target == r.clone:
		return r.client.useDerived(target, r.writeClone)
	case target == r.cloneSnapshot:
		return r.client.runCommand("restore", target, func(databases *catalog.Catalog) error {
			_, err := databases.RestoreSnapshot(r.client.ctx, target.Name, target.Label, new(catalog.Progress))
			return r.clone.changeContent(target.contents[0], err)
		})
	}
	return nil
}

func (r *cloner) cloneDerived(source, target *derived) error {
	if err := r.client.verifyDerived(source); err != nil || source.isAbsent() {
		return err
	}
	target.contents = slices.Clone(source.contents)
	return r.client.createDerived(source.Reference, target)
}

func (r *cloner) writeClone(opened *volume.Volume) error {
	content := resizeContent(slices.Clone(r.clone.contents[0]), 1+r.random.IntN(r.maxSize))
	offset := r.random.IntN(len(content))
	size := copy(content[offset:], r.createBytes(1+r.random.drawSkewed(8*blockSize, 8)))
	transaction := opened.Begin()
	defer transaction.Rollback()
	if err := transaction.Truncate(int64(len(content))); err != nil {
		return err
	}
	if _, err := transaction.WriteAt(content[offset:offset+size], int64(offset)); err != nil {
		return err
	}
	return r.clone.changeContent(content, transaction.Commit())
}

// requireDerivedContent checks all replicas of each snapshot and clone, and that deleting them all leaves no block.
func (c *client) requireDerivedContent(all []*derived) {
	for _, d := range all {
		c.cluster.requireSuccess(fmt.Sprint("verify ", d.Reference), c.verifyDerived(d))
		if !d.isAbsent() {
			c.cluster.requireSuccess(fmt.Sprint("replicate ", d.Reference), c.cluster.waitUntil(func() error { return c.cluster.checkStripes(d.getLockName(), d.contents[0]) }))
			c.cluster.requireSuccess(fmt.Sprint("delete ", d.Reference), c.deleteDerived(d))
		}
	}
	if len(all) > 0 {
		c.cluster.requireSuccess("free the forks", c.cluster.waitUntil(c.cluster.checkNoForkHasBlocks))
	}
}

func (c *cluster) checkNoForkHasBlocks() error {
	for _, group := range c.monitors.getMap().Groups {
		for _, node := range group.ListShardHolders() {
			list, err := callNode[*wire.ShardList](c, node, &wire.ListShards{Groups: []placement.GroupIndex{group.Index}})
			if err != nil {
				return err
			}
			for _, state := range list.Shards {
				if _, _, isFork := placement.SplitShardName(state.Name); isFork &&
					(int(state.Shard) < c.Layout.CountShards(state.BlockCount*blockSize) || state.MaxWrittenLSN > state.AppliedLSN) {
					return fmt.Errorf("node %d has %+v", node, state)
				}
			}
		}
	}
	return nil
}
