package volume

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// discardSession acknowledges every write at once and stores nothing.
type discardSession struct {
	session
	lsn uint64
}

func (*discardSession) GetName() string                                      { return databaseName }
func (*discardSession) GetLayout() placement.Layout                          { return testLayout }
func (*discardSession) WritePart(context.Context, []byte, bool) error        { return nil }
func (*discardSession) SetCheckpoint(context.Context, wire.Checkpoint) error { return nil }
func (*discardSession) Close(context.Context, *wire.Checkpoint) error        { return nil }
func (*discardSession) GetCheckpointRequests() <-chan struct{}               { return nil }
func (*discardSession) MoveLogHome(head wire.Position) wire.Position         { return head }

func (s *discardSession) StartBatch(placement.ShardIndex, uint64, wire.Position) batch { return s }

func (s *discardSession) Append(commit quorum.Commit) (wire.Position, error) {
	s.lsn++
	return wire.Position{LSN: s.lsn, Size: commit.Size, Exists: true}, nil
}

// BenchmarkSmallCommit commits 4 cached blocks with 200 changed bytes each, checkpoints included, to one volume per goroutine.
func BenchmarkSmallCommit(b *testing.B) {
	const blockCount, changeSize = 512, 200
	manager := startManager(b, Limits{})
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		v, err := manager.openSession(b.Context(), &discardSession{}, &quorum.Recovery{})
		if err != nil {
			b.Error(err)
			return
		}
		defer closeVolume(b, v)
		content, changes := generateBytes(1, blockCount*blockSize), generateBytes(2, blockSize)
		commitBytes(b, v, content, 0)
		for random := rand.New(rand.NewPCG(1, 1)); iterations.Next() && err == nil; {
			transaction := v.Begin()
			for range 4 {
				offset := random.IntN(blockCount) * blockSize
				copy(content[offset+random.IntN(blockSize-changeSize):], changes[random.IntN(blockSize-changeSize):][:changeSize])
				_, _ = transaction.WriteAt(content[offset:][:blockSize], int64(offset)) // A buffered whole block cannot fail.
			}
			err = transaction.Commit()
		}
		if err != nil {
			b.Error(err)
		}
	})
}
