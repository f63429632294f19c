// Package history holds what the clients of a fault test sent and received, and
// checks it against the promises P1 to P6 of docs/guarantees.md.
//
// Each transaction stores its unique ID in the database, and adds a known amount
// to a digest of all rows. A database is therefore a compare-and-set register with
// unique values: the last read determines the order of all applied commits, and the
// check needs no search.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// Kind is the type of an Event.
type Kind string

// The operations of a client.
const (
	Open   Kind = "open"
	Commit Kind = "commit"
	// Rollback is a transaction that ends with ROLLBACK.
	Rollback Kind = "rollback"
	Read     Kind = "read"
	// Configure leaves the rows unchanged: PRAGMA, VACUUM or the creation of the schema.
	Configure Kind = "configure"
	Close     Kind = "close"
	// Diagnose follows a failed operation of its connection.
	Diagnose Kind = "diagnose"
	// Audit is a Read after all writers of its recorder have ended.
	Audit Kind = "audit"
	// View is a Read without the lease. It has no Session.
	View Kind = "view"
	// DeletedView is an attempt to read a snapshot or a clone after the acknowledgement of its deletion.
	DeletedView Kind = "deleted_view"
)

// Source is what a View has read. For a snapshot or a clone, the event has the times of its creation.
type Source string

// The sources.
const (
	ReadOnly Source = "mode=ro"
	Snapshot Source = "snapshot"
	Clone    Source = "clone"
	// Worker is a connection with share=host whose session at the start of the read is unknown.
	Worker Source = "worker"
)

// The commands of an operator. Each value is the name of a subcommand of `picket db`.
const (
	Move    Kind = "move"
	Evict   Kind = "evict"
	Suspend Kind = "suspend"
	Resume  Kind = "resume"
)

// The faults.
const (
	// Kill and Pause hit the process of a writer of Database.
	Kill  Kind = "kill"
	Pause Kind = "pause"
	// Outage is an interval in which no group has a majority. It has no Database.
	Outage Kind = "outage"
	// Disruption is an interval in which some or all writers may reach no majority. It has no Database.
	Disruption Kind = "disruption"
)

// The values of Event.Code that are not SQLite's error codes.
const (
	CodeOK = 0
	// CodeKilled means that the recorder killed the process before it answered.
	CodeKilled = -1
	// CodeCrashed means that the process ended by itself, or sent an error without a code.
	CodeCrashed = -2
)

// Event is one operation or fault.
type Event struct {
	Kind     Kind   `json:"kind"`
	Database string `json:"database,omitempty"`
	// Process identifies the writer's process.
	Process int64 `json:"process,omitempty"`
	// Session identifies one ownership, and Connection is 0 or 1 within it.
	Session    int64 `json:"session,omitempty"`
	Connection int   `json:"connection,omitempty"`
	// IsSharedProcess means that the process also writes to other databases.
	IsSharedProcess bool `json:"is_shared_process,omitempty"`
	// UsesAgent marks an operation with share=host. The operations of several processes then overlap in one Session.
	UsesAgent bool `json:"uses_agent,omitempty"`
	// Start and End are offsets from the Unix epoch. They advance with the recorder's monotonic clock.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// PausedTime is the part of the operation during which the process was stopped.
	PausedTime time.Duration `json:"paused_time,omitempty"`
	Code       int           `json:"code,omitempty"`
	Message    string        `json:"message,omitempty"`

	Source Source `json:"source,omitempty"`
	// Epoch is that of an Open.
	Epoch uint64 `json:"epoch,omitempty"`
	// RequestsHandover marks an Open with takeover=1, and a command that takes the database.
	RequestsHandover bool `json:"requests_handover,omitempty"`
	// Cause is the connection's last error, which a Diagnose has read.
	Cause string `json:"cause,omitempty"`
	// LogGroup is the group of the next record, if the operation has read the status. After an Open it is the home group.
	LogGroup *uint32 `json:"log_group,omitempty"`
	// RunAheadPassCount is that of the database so far, if the operation has read the status.
	RunAheadPassCount int `json:"run_ahead_passes,omitempty"`
	// Transaction is the ID that a transaction wrote or a read returned. An empty database has 0.
	Transaction int64 `json:"transaction,omitempty"`
	// Parent is the ID that the session of a transaction last read or committed.
	Parent int64 `json:"parent,omitempty"`
	// Digest is the value that a read returned, or the amount that a transaction adds to it.
	Digest int64 `json:"digest,omitempty"`
	// Damage is what a read's integrity_check and row validation found.
	Damage        string `json:"damage,omitempty"`
	IsWAL         bool   `json:"is_wal,omitempty"`
	IsMultiStripe bool   `json:"is_multi_stripe,omitempty"`
	// IsLarge marks a transaction that changes more than 1 MiB.
	IsLarge bool `json:"is_large,omitempty"`
	// TwoCopyCommitCount is the session's count of commits with two acknowledgements, at a read.
	TwoCopyCommitCount uint64 `json:"two_copy_commits,omitempty"`
	// DiskCacheHitCount is that of PRAGMA picket_status.
	DiskCacheHitCount uint64 `json:"disk_cache_hits,omitempty"`
}

// String returns the event's line in a history file.
func (e *Event) String() string {
	line, _ := json.Marshal(e) // Every field is encodable.
	return string(line)
}

func (e *Event) isSuccessfulRead() bool {
	return (e.Kind == Read || e.Kind == Audit) && e.Code == CodeOK
}

func (e *Event) isSuccessfulView() bool { return e.Kind == View && e.Code == CodeOK }

// LoadFiles merges history files, which have one Event in JSON per line.
func LoadFiles(paths ...string) ([]*Event, error) {
	var events []*Event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		events, err = appendEvents(events, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	return events, nil
}

func appendEvents(events []*Event, reader io.Reader) ([]*Event, error) {
	decoder := json.NewDecoder(bufio.NewReader(reader))
	decoder.DisallowUnknownFields()
	for {
		event := &Event{}
		if err := decoder.Decode(event); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
}
