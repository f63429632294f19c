package simulation

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// The seeds from purgeSeedOffset on have purges. Their short lease and frequent repairs would hide
	// other faults, so they are additional: there is one for every seedsPerPurgeSeed others.
	purgeSeedOffset, seedsPerPurgeSeed = 1_000_000_000, 5
	transientDatabaseCount             = 2
	skipsName                          = "checkpoints that skip LSNs"
)

// addPurges makes a purge take a few seconds, so that faults and new databases meet each of its steps.
func addPurges(createSettings func(generator) settings) func(generator) settings {
	return func(random generator) settings {
		drawn := createSettings(random)
		drawn.HasPurges, drawn.Lease, drawn.RepairInterval = true, 2*time.Second, 400*time.Millisecond
		drawn.AntiEntropyInterval = drawElement(random, 300*time.Millisecond, time.Second)
		return drawn
	}
}

func (c *cluster) addTransientDatabases() {
	for index := 0; c.HasPurges && index < transientDatabaseCount; index++ {
		c.addDatabase(fmt.Sprintf("transient-%d", index)).isTransient = true
	}
}

func (d *database) delayReopen(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reopenTime = time.Now().Add(delay)
}

func (d *database) isAwaitingPurge() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isTransient && time.Now().Before(d.reopenTime)
}

// observeTombstone tells the checkpoint of a deletion from one that skips LSNs, which has no record and so no checksum.
func (o *observer) observeTombstone(request *wire.SetCheckpoint) {
	if position := request.Checkpoint.Position; position.Checksum == 0 {
		o.cluster.addCount(skipsName, 1)
	} else if !position.Exists {
		o.deletedLSNs[request.Name] = max(o.deletedLSNs[request.Name], position.LSN)
	}
}

func (o *observer) getDeletedLSN(name string) uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.deletedLSNs[name]
}
