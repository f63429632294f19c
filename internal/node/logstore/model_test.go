package logstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	modelGroupCount    = 3
	modelDatabaseCount = 6
)

// databaseModel is the observable state of a database. Payloads are represented by their checksums.
type databaseModel struct {
	Lock          wire.Lock
	CheckpointLSN uint64
	Records       map[uint64]recordModel
	Chunks        map[wire.ChunkID]bool
}

type recordModel struct{ Epoch, Checksum uint64 }

// model is the specification of a store. Database i is in group i % modelGroupCount.
type model struct {
	Databases   [modelDatabaseCount]databaseModel
	Generations [modelGroupCount]uint64
}

func newDatabaseModel() databaseModel {
	return databaseModel{Records: map[uint64]recordModel{}, Chunks: map[wire.ChunkID]bool{}}
}

func (m model) clone() model {
	for index := range m.Databases {
		database := &m.Databases[index]
		database.Records, database.Chunks = maps.Clone(database.Records), maps.Clone(database.Chunks)
	}
	return m
}

// getDatabaseName repeats each name in every group.
func getDatabaseName(index int) string { return fmt.Sprintf("database-%d", index/modelGroupCount) }

// readModel reads all of store and verifies the payloads.
func readModel(t *testing.T, store *Store) (result model) {
	t.Helper()
	for group := range result.Generations {
		result.Generations[group] = store.GetCatchUpGeneration(placement.GroupIndex(group))
	}
	for index := range result.Databases {
		state := &result.Databases[index]
		*state = newDatabaseModel()
		database := store.GetDatabase(getDatabaseName(index), placement.GroupIndex(index%modelGroupCount))
		if database == nil {
			continue
		}
		page := readWholeLog(t, database, false)
		state.Lock, state.CheckpointLSN = database.GetLock(), page.Checkpoint.LSN
		for _, logEntry := range page.Entries {
			state.Records[logEntry.Record.LSN] = recordModel{logEntry.Epoch, logEntry.Record.ComputeChecksum()}
		}
		for _, id := range readWholeLog(t, database, true).Chunks {
			payload, err := database.ReadChunk(id)
			require.NoError(t, err)
			state.Chunks[wire.ChunkID{LSN: id.LSN, Checksum: wire.ComputeChunkChecksum(payload)}] = true
		}
	}
	return result
}

// applyRandomMutation applies one mutation to m and, durably, to store.
func applyRandomMutation(random *rand.Rand, store *Store, m *model) error {
	// The last databases are rarely written, so that compaction has to move their entries.
	index := min(random.IntN(modelDatabaseCount), random.IntN(modelDatabaseCount), random.IntN(modelDatabaseCount))
	group, state := placement.GroupIndex(index%modelGroupCount), &m.Databases[index]
	database := store.CreateDatabase(getDatabaseName(index), group)
	lsn, epoch := max(state.CheckpointLSN+random.Uint64N(6), 1), 1+random.Uint64N(3)
	var sequence wal.Sequence
	var err error
	switch choice := random.IntN(105); {
	case choice >= 100:
		if len(state.Records)+len(state.Chunks) == 0 {
			*state = newDatabaseModel()
		}
		_, err = database.DropIfEmpty()
		sequence = store.commitLog.GetEnd()
	case choice < 55:
		record := createRecord(lsn, epoch, random.IntN(3)*random.IntN(4000))
		if lsn > state.CheckpointLSN && epoch > state.Records[lsn].Epoch {
			state.Records[lsn] = recordModel{epoch, record.Checksum}
		}
		sequence, err = database.PutRecord(epoch, record)
	case choice < 70:
		state.CheckpointLSN = lsn
		maps.DeleteFunc(state.Records, func(recordLSN uint64, _ recordModel) bool { return recordLSN <= lsn })
		maps.DeleteFunc(state.Chunks, func(id wire.ChunkID, _ bool) bool { return id.LSN <= lsn })
		sequence, err = database.SetCheckpoint(createCheckpoint(lsn))
	case choice < 86:
		payload := createPayload(epoch, 9000)
		id := wire.ChunkID{LSN: lsn, Checksum: wire.ComputeChunkChecksum(payload)}
		if lsn > state.CheckpointLSN {
			state.Chunks[id] = true
		}
		err = database.PutChunk(id, payload)
	case choice < 93:
		state.Lock = wire.Lock{Epoch: epoch, Owner: wire.Owner{Token: lsn, Host: "host"}, IsReleased: choice%2 == 0}
		sequence, err = database.SetLock(state.Lock)
	case choice < 98:
		m.Generations[group] = lsn
		sequence, err = store.SetCatchUpGeneration(group, lsn)
	default:
		m.Generations[group] = 0
		for index := int(group); index < modelDatabaseCount; index += modelGroupCount {
			m.Databases[index] = newDatabaseModel()
		}
		err = store.DropGroup(group)
	}
	if err != nil {
		return err
	}
	return store.WaitDurable(sequence)
}

// runMutations continues from the store's state until an error. It returns the
// states that the next Open may find: without and with the failed mutation.
func runMutations(t *testing.T, store *Store, m model, seed uint64, mutationCount int) []model {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	for range mutationCount {
		synctest.Wait()
		previous := m.clone()
		if applyRandomMutation(random, store, &m) != nil {
			return []model{previous, m}
		}
	}
	return []model{m}
}

func checkModel(t *testing.T, store *Store, expected []model) model {
	t.Helper()
	actual := readModel(t, store)
	if !slices.ContainsFunc(expected, func(m model) bool { return reflect.DeepEqual(m, actual) }) {
		t.Fatalf("state is\n%+v\nexpected one of\n%+v", actual, expected)
	}
	return actual
}

func createEmptyModel() (m model) {
	for index := range m.Databases {
		m.Databases[index] = newDatabaseModel()
	}
	return m
}

func runWorkload(t *testing.T, fileSystem disk.FileSystem) []model {
	store, err := Open(fileSystem, "locks", Options{SegmentSize: testSegmentSize})
	if err != nil {
		return []model{createEmptyModel()}
	}
	defer func() { _ = store.Close() }()
	return runMutations(t, store, createEmptyModel(), 1, 150)
}

func TestFaultAtEveryOperationLeavesAPrefixOfTheMutations(t *testing.T) {
	for name, injector := range map[string]memdisk.Injector{
		"power loss": {Stop: (*memdisk.FileSystem).Crash},
		"ENOSPC":     {Err: syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for faultIndex, isInjected := 0, true; isInjected && !t.Failed(); faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					t.Logf("fault at operation %d", faultIndex)
					var expected []model
					fileSystem := memdisk.New(memdisk.Options{Seed: uint64(faultIndex)})
					fileSystem, isInjected = injector.RunWithFault(fileSystem, faultIndex, func() { expected = runWorkload(t, fileSystem) })
					checkModel(t, openStore(t, fileSystem), expected)
				})
			}
		})
	}
}

func TestStateSurvivesRepeatedCrashesAndCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		expected := []model{createEmptyModel()}
		var copiedRecordBytes, copiedChunkBytes uint64
		for seed := range uint64(60) {
			t.Logf("seed %d", seed)
			store := openStore(t, fileSystem)
			m := checkModel(t, store, expected)
			fileSystem, _ = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(fileSystem, int(seed*13), func() {
				expected = runMutations(t, store, m, seed, 400)
			})
			copiedRecordBytes += store.commitLog.GetStatistics().CopiedBytes
			copiedChunkBytes += store.chunkLog.GetStatistics().CopiedBytes
		}
		if copiedRecordBytes == 0 || copiedChunkBytes == 0 {
			t.Errorf("compaction copied %d record bytes and %d chunk bytes, expected some of each", copiedRecordBytes, copiedChunkBytes)
		}

		// Any entry that replay has failed to free is still live after this.
		store := openStore(t, fileSystem)
		for group := range placement.GroupIndex(modelGroupCount) {
			require.NoError(t, store.DropGroup(group))
		}
		if liveBytes := store.commitLog.GetStatistics().LiveBytes + store.chunkLog.GetStatistics().LiveBytes; liveBytes != 0 {
			t.Errorf("%d live bytes in an empty store", liveBytes)
		}
	})
}
