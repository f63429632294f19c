package commitlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ErrBrokenChain reports a log with a gap or with a record that does not follow its predecessor.
var ErrBrokenChain = errors.New("commit log is not a chain")

// GapError is ErrBrokenChain for a record at LSN that does not continue the chain that ends at Last.
type GapError struct {
	Last                  wire.Position
	LSN, PreviousChecksum uint64
}

func (e *GapError) Error() string {
	return fmt.Sprintf("%v: LSN %d with previous checksum %016x follows LSN %d with checksum %016x", ErrBrokenChain, e.LSN, e.PreviousChecksum, e.Last.LSN, e.Last.Checksum)
}

func (*GapError) Unwrap() error { return ErrBrokenChain }

// TrimmedError reports a group that has freed records above the reader's checkpoint. The home group has a later one.
type TrimmedError struct {
	TrimLSN, CheckpointLSN uint64
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("the log is trimmed to LSN %d, above the checkpoint at LSN %d", e.TrimLSN, e.CheckpointLSN)
}

// FollowChain returns the records above the checkpoint of home. It follows every move, also a last one
// that only a minority holds, and calls readGroup once for each other group to which the log leads.
//
// The sources have granted epoch. If a later owner has written since, their logs are from
// different times and need not form a chain, so the error wraps wire.StatusStaleEpoch.
func FollowChain(home *Union, epoch uint64, readGroup func(placement.LogGroup) (*Union, error)) ([]wire.Record, error) {
	var records []wire.Record
	groups, unions := []placement.LogGroup{placement.HomeGroup}, []*Union{home}
	for last := home.Checkpoint.Position; ; last = records[len(records)-1].Position {
		if !slices.Contains(groups, last.Next) {
			union, err := readGroup(last.Next)
			if err == nil {
				err = CheckTrim(union.Checkpoint.LSN, home.Checkpoint.LSN)
			}
			if err != nil {
				return nil, err
			}
			groups, unions = append(groups, last.Next), append(unions, union)
		}
		entries := unions[slices.Index(groups, last.Next)].Entries
		index, isFound := findEntry(entries, last.LSN+1)
		if !isFound || entries[index].Record.PreviousChecksum != last.Checksum {
			return records, checkEnd(unions, last, epoch)
		}
		records = append(records, entries[index].Record)
	}
}

// CheckTrim returns a *TrimmedError if trimLSN is above checkpointLSN.
func CheckTrim(trimLSN, checkpointLSN uint64) error {
	if trimLSN > checkpointLSN {
		return &TrimmedError{trimLSN, checkpointLSN}
	}
	return nil
}

func checkEnd(unions []*Union, last wire.Position, epoch uint64) (err error) {
	for _, union := range unions {
		for _, entry := range union.Entries {
			if entry.Epoch > epoch {
				return fmt.Errorf("%w: LSN %d has epoch %d, above %d", wire.StatusStaleEpoch, entry.Record.LSN, entry.Epoch, epoch)
			}
			if entry.Record.LSN > last.LSN && err == nil {
				err = &GapError{Last: last, LSN: entry.Record.LSN, PreviousChecksum: entry.Record.PreviousChecksum}
			}
		}
	}
	return err
}
