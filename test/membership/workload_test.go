// Package membership_test changes the nodes and monitors of real clusters under load.
package membership_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	databaseCount = 12
	// busyDatabaseCount databases commit throughout; nobody has the others open.
	busyDatabaseCount = 6
	databaseSize      = 256 << 10
	commitInterval    = 5 * time.Millisecond
	// commitsPerOpen makes the writers checkpoint, release and open again during a change.
	commitsPerOpen = 100
)

// workload commits random writes, and knows the content that every database must have.
type workload struct {
	t           *testing.T
	cluster     *harness.Cluster
	contents    [databaseCount][]byte
	commitCount atomic.Int64
	// maxLatencies holds each writer's slowest commit.
	maxLatencies [databaseCount]time.Duration
	stopWriters  func() error
}

// runWithManager gives action a new client, which has nothing cached.
func (w *workload) runWithManager(action func(*volume.Manager) error) error {
	client, err := quorum.Connect(w.cluster.LoadClientConfig(), nil)
	if err != nil {
		return err
	}
	defer client.Close()
	manager := volume.NewManager(client, volume.Options{})
	defer manager.Close()
	return action(manager)
}

// runWithVolume opens database index, checks its content, and calls action.
func (w *workload) runWithVolume(manager *volume.Manager, index int, action func(*volume.Volume) error) error {
	name := fmt.Sprintf("database-%d", index)
	database, err := manager.Open(context.Background(), name, quorum.OpenOptions{Creates: true})
	if err != nil {
		return fmt.Errorf("open %s: %w", name, err)
	}
	actual := make([]byte, database.GetSize())
	if len(actual) > 0 {
		_, err = database.ReadAt(actual, 0)
	}
	if err == nil && !bytes.Equal(actual, w.contents[index]) {
		err = errors.New("the content differs from the acknowledged commits")
	}
	if err == nil {
		err = action(database)
	}
	if err = errors.Join(err, database.Close(context.Background())); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (w *workload) commitRandomBytes(database *volume.Volume, index, offset, size int) error {
	data := w.contents[index][offset : offset+size]
	for byteIndex := range data {
		data[byteIndex] = byte(rand.Uint32())
	}
	startTime := time.Now()
	transaction := database.Begin()
	defer transaction.Rollback()
	if _, err := transaction.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	err := transaction.Commit()
	w.commitCount.Add(1)
	w.maxLatencies[index] = max(w.maxLatencies[index], time.Since(startTime))
	return err
}

func (w *workload) runWriter(ctx context.Context, manager *volume.Manager, index int) (err error) {
	for err == nil && ctx.Err() == nil {
		err = w.runWithVolume(manager, index, func(database *volume.Volume) (err error) {
			for count := 0; err == nil && ctx.Err() == nil && count < commitsPerOpen; count++ {
				err = w.commitRandomBytes(database, index, rand.N(databaseSize-placement.BlockSize), 1+rand.N(placement.BlockSize))
				time.Sleep(commitInterval)
			}
			return err
		})
	}
	return err
}

// fillDatabases creates the databases and closes them.
func fillDatabases(t *testing.T, cluster *harness.Cluster) *workload {
	w := &workload{t: t, cluster: cluster}
	w.visitDatabases(func(database *volume.Volume, index int) error {
		w.contents[index] = make([]byte, databaseSize)
		return w.commitRandomBytes(database, index, 0, databaseSize)
	})
	return w
}

// startWorkload creates the databases and starts the writers, none of whose operations may fail.
func startWorkload(t *testing.T, cluster *harness.Cluster) *workload {
	w := fillDatabases(t, cluster)
	ctx, cancel := context.WithCancel(t.Context())
	var process errgroup.Group
	process.Go(func() error {
		return w.runWithManager(func(manager *volume.Manager) error {
			var writers errgroup.Group
			for index := range busyDatabaseCount {
				writers.Go(func() error { return w.runWriter(ctx, manager, index) })
			}
			return writers.Wait()
		})
	})
	w.stopWriters = func() error {
		cancel()
		return process.Wait()
	}
	t.Cleanup(func() {
		if err := w.stopWriters(); err != nil {
			t.Errorf("a writer failed: %v", err)
		}
	})
	w.waitForCommits()
	return w
}

func (w *workload) waitForCommits() {
	w.t.Helper()
	expected := w.commitCount.Load() + 2*commitsPerOpen
	harness.WaitUntil(w.t, harness.DefaultTimeout, func() error {
		if actual := w.commitCount.Load(); actual < expected {
			return fmt.Errorf("%d commits, expected %d", actual, expected)
		}
		return nil
	})
}

func (w *workload) visitDatabases(action func(database *volume.Volume, index int) error) {
	w.t.Helper()
	w.visitDatabasesFrom(0, action)
}

func (w *workload) visitDatabasesFrom(firstIndex int, action func(database *volume.Volume, index int) error) {
	w.t.Helper()
	require.NoError(w.t, w.runWithManager(func(manager *volume.Manager) error {
		var visitors errgroup.Group
		for index := firstIndex; index < databaseCount; index++ {
			visitors.Go(func() error {
				return w.runWithVolume(manager, index, func(database *volume.Volume) error { return action(database, index) })
			})
		}
		return visitors.Wait()
	}))
}

// verifyDatabases reads every database through a new client.
func (w *workload) verifyDatabases() {
	w.t.Helper()
	w.visitDatabases(func(*volume.Volume, int) error { return nil })
}

// stopAndVerify stops the writers, and checks the databases and that each shard has three equal copies.
func (w *workload) stopAndVerify() {
	w.t.Helper()
	w.waitForCommits()
	require.NoError(w.t, w.stopWriters())
	w.t.Logf("%d commits, the slowest of each writer took %v", w.commitCount.Load(), w.maxLatencies[:busyDatabaseCount])
	w.verifyDatabases()
	waitForThreeCopies(w.t, w.cluster)
}
