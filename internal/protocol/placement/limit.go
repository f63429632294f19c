package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// MaxLimitCount bounds the rows of a LimitTable, and so its size to about 1 MiB.
const MaxLimitCount = 4096

// ErrLimitsUnsupported reports a cluster that may have a server of release 0.2.1, which would drop the limits from its map.
var ErrLimitsUnsupported = errors.New("limits need release 0.3.0 or later on every node and monitor; finish the upgrade first")

// Limit applies to each database whose name starts with Prefix. A value of 0 is unlimited.
type Limit struct {
	Prefix string
	// MaxSize is the size in bytes beyond which a database cannot grow.
	MaxSize uint64
	// MaxWriteRate is in bytes of records and chunks per second.
	MaxWriteRate uint64
}

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (l *Limit) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeString(c, &l.Prefix)
		codec.CodeInteger(c, &l.MaxSize)
		codec.CodeInteger(c, &l.MaxWriteRate)
	})
}

// LimitTable holds the limits of a cluster. Map versions share its rows.
type LimitTable struct {
	// Version is the map version at which the table last changed, or 0 if it never has.
	Version uint64
	// Rows is in ascending order of Prefix.
	Rows []Limit
	// NamePrefix, unless it is empty, is that of the certificate for which a server has selected Rows.
	NamePrefix string
}

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (t *LimitTable) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeInteger(c, &t.Version)
		codec.CodeValues(c, &t.Rows)
		if c.IsDecoding() || t.NamePrefix != "" {
			codec.CodeString(c, &t.NamePrefix)
		}
	})
}

// applyUpdate takes Update.Limits.
func (t *LimitTable) applyUpdate(update LimitTable) error {
	if !slices.IsSortedFunc(update.Rows, compareLimits) {
		return fmt.Errorf("%w: the prefixes of its limits do not ascend", ErrInvalidUpdate)
	}
	if update.Version > 0 {
		*t = update
	}
	return nil
}

func compareLimits(left, right Limit) int { return strings.Compare(left.Prefix, right.Prefix) }

// SearchPrefix returns the index at which the row with exactly that prefix is, or would be.
func (t *LimitTable) SearchPrefix(prefix string) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.Rows, Limit{Prefix: prefix}, compareLimits)
}

// SelectRows returns a table of the same version with the rows whose prefix isVisible accepts.
func (t *LimitTable) SelectRows(isVisible func(prefix string) bool) LimitTable {
	selected := LimitTable{Version: t.Version}
	for _, row := range t.Rows {
		if isVisible(row.Prefix) {
			selected.Rows = append(selected.Rows, row)
		}
	}
	return selected
}

// FindLimit returns the row with the longest prefix of lockName, or the zero Limit. A snapshot has no limit.
func (t *LimitTable) FindLimit(lockName string) Limit {
	if len(t.Rows) == 0 || strings.Contains(lockName, snapshotSeparator) {
		return Limit{}
	}
	for prefix := lockName; ; {
		index, isFound := t.SearchPrefix(prefix)
		if isFound {
			return t.Rows[index]
		}
		if index == 0 {
			return Limit{}
		}
		// Each matching row is also a prefix of the row that precedes index.
		preceding, commonSize := t.Rows[index-1].Prefix, 0
		for commonSize < len(preceding) && preceding[commonSize] == prefix[commonSize] {
			commonSize++
		}
		prefix = prefix[:commonSize]
	}
}

// SetLimit adds or replaces the row of limit.Prefix.
func (e *Editor) SetLimit(limit Limit) error {
	rows := slices.Clone(e.current.Limits.Rows)
	switch index, isFound := e.current.Limits.SearchPrefix(limit.Prefix); {
	case !e.current.HasTimelines():
		return ErrLimitsUnsupported
	case isFound:
		rows[index] = limit
	case len(rows) < MaxLimitCount:
		rows = slices.Insert(rows, index, limit)
	default:
		return fmt.Errorf("the cluster has limits for %d prefixes, which is the maximum", len(rows))
	}
	e.setLimitRows(rows)
	return nil
}

// DeleteLimit removes the row with exactly that prefix, and reports whether it existed.
func (e *Editor) DeleteLimit(prefix string) bool {
	index, isFound := e.current.Limits.SearchPrefix(prefix)
	if isFound {
		e.setLimitRows(slices.Delete(slices.Clone(e.current.Limits.Rows), index, index+1))
	}
	return isFound
}

func (e *Editor) setLimitRows(rows []Limit) {
	if !slices.Equal(rows, e.current.Limits.Rows) {
		version := e.startChange()
		e.current.Limits = LimitTable{Version: version, Rows: rows}
	}
}
