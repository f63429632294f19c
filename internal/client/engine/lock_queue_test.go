package engine

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

// queuedFile takes the part of the glue.
type queuedFile struct {
	*file
	isWaiting atomic.Bool
}

func createQueuedFiles(t *testing.T, count int) (*Database, []*queuedFile) {
	t.Helper()
	database, files := newDatabase(databaseKey{}), make([]*queuedFile, count)
	for index := range files {
		files[index] = &queuedFile{file: &file{database: database}}
		require.NoError(t, database.addConnection(files[index].file))
	}
	return database, files
}

func (f *queuedFile) startWait(level int32, delay time.Duration) {
	f.isWaiting.Store(true)
	go func() {
		f.waitForLock(context.Background(), level, delay)
		f.isWaiting.Store(false)
	}()
	time.Sleep(time.Microsecond)
}

func (f *queuedFile) setWriterLevel(level uint32) {
	f.database.locks.Writer.Store(f.state.Holder*engineabi.HolderUnit + level)
}

func (f *queuedFile) releaseWriter() {
	f.database.locks.Writer.Store(0)
	f.passLock()
	synctest.Wait()
}

func (f *queuedFile) expectWriteGrant(t *testing.T) {
	t.Helper()
	require.False(t, f.isWaiting.Load())
	require.Equal(t, engineabi.EncodeReservedLock(f.state.Holder), f.database.state.Queue.NextWriter.Load())
}

func TestWriterKeepsItsPositionBetweenSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, files := createQueuedFiles(t, 4)
		files[0].setWriterLevel(engineabi.SQLiteLockExclusive)
		files[1].startWait(engineabi.SQLiteLockReserved, firstBusyDelay)
		files[2].startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		files[3].startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		time.Sleep(firstBusyDelay)
		files[1].startWait(engineabi.SQLiteLockShared, maxBusyDelay)
		for index, next := range files[1:] {
			require.True(t, next.isWaiting.Load())
			files[index].releaseWriter()
			next.expectWriteGrant(t)
			next.setWriterLevel(engineabi.SQLiteLockReserved)
		}
		files[3].releaseWriter()
		require.Zero(t, database.state.Queue.Length.Load()+database.state.Queue.NextWriter.Load())
	})
}

func TestSecondWaitingWriterIsNotGrantedBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, files := createQueuedFiles(t, 3)
		writer, first, second := files[0], files[1], files[2]
		writer.setWriterLevel(engineabi.SQLiteLockExclusive)
		first.startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		deadline := time.Now().Add(maxBusyDelay)
		second.startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		require.EqualValues(t, 2, database.state.Queue.Length.Load())
		writer.releaseWriter()
		first.expectWriteGrant(t)
		first.setWriterLevel(engineabi.SQLiteLockReserved)
		time.Sleep(time.Until(deadline) - time.Nanosecond)
		synctest.Wait()
		require.True(t, second.isWaiting.Load())
		time.Sleep(time.Nanosecond)
		synctest.Wait()
		require.False(t, second.isWaiting.Load())
		require.Zero(t, database.state.Queue.Length.Load()+database.state.Queue.NextWriter.Load())
	})
}

func TestReaderDoesNotWaitForAnEarlierQueuedWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files := createQueuedFiles(t, 3)
		writer, nextWriter, reader := files[0], files[1], files[2]
		writer.setWriterLevel(engineabi.SQLiteLockExclusive)
		nextWriter.startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		reader.startWait(engineabi.SQLiteLockShared, maxBusyDelay)
		require.True(t, reader.isWaiting.Load())
		writer.releaseWriter()
		nextWriter.expectWriteGrant(t)
		require.False(t, reader.isWaiting.Load())
		time.Sleep(grantTimeout)
	})
}

func TestGroupCommitDoesNotOvertakeWriterBetweenSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, files := createQueuedFiles(t, 2)
		serial, grouped := files[0], files[1]
		grouped.state.UsesGroupCommit = true
		grouped.claims.MayPassLock.Store(1)
		database.state.CommitNumber.Add(1) // That commit is pending.
		serial.startWait(engineabi.SQLiteLockReserved, firstBusyDelay)
		grouped.startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		for range 3 {
			time.Sleep(2 * firstBusyDelay)
			require.False(t, serial.isWaiting.Load())
			require.True(t, grouped.isWaiting.Load())
			serial.startWait(engineabi.SQLiteLockReserved, 2*firstBusyDelay)
		}
		time.Sleep(2*firstBusyDelay + grantTimeout) // The busy_timeout of serial has ended.
		grouped.expectWriteGrant(t)
		time.Sleep(grantTimeout)
	})
}

func TestUnusedGrantExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, files := createQueuedFiles(t, 2)
		for _, f := range files {
			f.startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		}
		for _, f := range files {
			f.expectWriteGrant(t)
			time.Sleep(grantTimeout)
		}
		require.Zero(t, database.state.Queue.Length.Load()+database.state.Queue.NextWriter.Load())
	})
}

func TestWaitingReaderPrecedesNextCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files := createQueuedFiles(t, 2)
		writer, reader := files[0], files[1]
		writer.setWriterLevel(engineabi.SQLiteLockExclusive)
		reader.startWait(engineabi.SQLiteLockShared, maxBusyDelay)
		writer.releaseWriter()
		require.False(t, reader.isWaiting.Load())
		writer.setWriterLevel(engineabi.SQLiteLockPending)
		writer.startWait(engineabi.SQLiteLockExclusive, maxBusyDelay)
		require.True(t, writer.isWaiting.Load())
		reader.passLock()
		synctest.Wait()
		require.False(t, writer.isWaiting.Load())
	})
}

func TestEarlyGrantDoesNotShortenBusyTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files := createQueuedFiles(t, 2)
		startTime := time.Now()
		files[0].waitForLock(context.Background(), engineabi.SQLiteLockShared, maxBusyDelay)
		require.Zero(t, time.Since(startTime))
		files[1].setWriterLevel(engineabi.SQLiteLockReserved)
		files[0].waitForLock(context.Background(), engineabi.SQLiteLockReserved, maxBusyDelay)
		require.Equal(t, 2*maxBusyDelay, time.Since(startTime))
		require.Zero(t, files[0].database.state.Queue.NextWriter.Load())
	})
}

func TestRetryKeepsItsPositionAfterLongPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files := createQueuedFiles(t, 3)
		files[0].setWriterLevel(engineabi.SQLiteLockReserved)
		files[1].waitForLock(context.Background(), engineabi.SQLiteLockReserved, 0)
		time.Sleep(time.Minute)
		files[2].startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		files[1].startWait(engineabi.SQLiteLockReserved, 0)
		files[0].releaseWriter()
		files[1].expectWriteGrant(t)
		files[1].releaseWriter()
	})
}

func TestRetryLosesItsPositionAfterLongTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files := createQueuedFiles(t, 3)
		files[0].waitForLock(context.Background(), engineabi.SQLiteLockReserved, 0)
		files[0].setWriterLevel(engineabi.SQLiteLockReserved)
		time.Sleep(2 * grantTimeout)
		files[0].releaseWriter()
		files[1].setWriterLevel(engineabi.SQLiteLockReserved)
		files[2].startWait(engineabi.SQLiteLockReserved, maxBusyDelay)
		files[0].startWait(engineabi.SQLiteLockReserved, 0)
		files[1].releaseWriter()
		files[2].expectWriteGrant(t)
		files[2].releaseWriter()
	})
}

func TestStartedLockWaitWakesItsCallerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files := createQueuedFiles(t, 2)
		var session Session
		var wakeCount atomic.Int32
		startWait := func(handle uint32) bool {
			message := engineabi.Message{Operation: engineabi.OpWaitForLock, Handle: handle, Argument: engineabi.SQLiteLockReserved, Offset: firstBusyDelay.Microseconds()}
			return session.StartLockWait(Call{Message: &message}, func() { wakeCount.Add(1) })
		}
		handle := session.files.addValue(files[1].file)
		require.False(t, startWait(handle+1))
		files[0].setWriterLevel(engineabi.SQLiteLockReserved)
		require.True(t, startWait(handle))
		require.Zero(t, wakeCount.Load())
		time.Sleep(maxBusyDelay)
		require.EqualValues(t, 1, wakeCount.Swap(0), "the timeout")

		require.True(t, startWait(handle))
		require.True(t, startWait(handle))
		files[0].releaseWriter()
		files[1].expectWriteGrant(t)
		require.EqualValues(t, 1, wakeCount.Swap(0), "the grant")
		time.Sleep(maxBusyDelay)
		require.EqualValues(t, 1, wakeCount.Load(), "the timeout of the overlapping call")
	})
}
