package commitlog

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// IsBadCopy reports whether a member has answered that its copy is corrupt or unreadable. A failed read has no status of its own.
func IsBadCopy(err error) bool {
	return errors.Is(err, wire.StatusCorrupt) || errors.Is(err, wire.StatusInternal)
}

// fetchFromSpareSources asks all of them for the payloads at missing, until none is left. A record's
// checksum proves its payload. Nothing else of their answers counts, so their errors do not matter either.
func (u *Union) fetchFromSpareSources(ctx context.Context, missing []wire.Position) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lsns := make([]uint64, len(missing))
	for index, position := range missing {
		lsns[index] = position.LSN
	}
	results := make(chan []wire.LogEntry, len(u.spareSources))
	for _, source := range u.spareSources {
		go func() {
			var entries []wire.LogEntry
			var err error
			defer func() { results <- entries }()
			defer panics.Capture(&err)
			for requests := buildRequests(lsns); len(requests) > 0 && err == nil; requests = requests[1:] {
				err = readPages(ctx, source, requests[0], func(page *wire.LogPage) { entries = append(entries, page.Entries...) })
			}
		}()
	}
	for count := 0; count < len(u.spareSources) && len(u.listIncomplete()) > 0; count++ {
		u.copyPayloads(&wire.LogPage{Entries: <-results})
	}
}

func buildRequests(lsns []uint64) (requests []wire.ReadLog) {
	for part := range slices.Chunk(lsns, maxPayloadCount) {
		requests = append(requests, wire.ReadLog{FirstLSN: part[0], LastLSN: part[len(part)-1], LSNs: part})
	}
	return requests
}
