package sqlitefile

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/url"
	"strings"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/platform/paths"
)

// The database header, from https://www.sqlite.org/fileformat2.html.
const (
	headerSize            = 100
	headerMagic           = "SQLite format 3\x00"
	pageSizeOffset        = 16
	changeCounterOffset   = 24
	pageCountOffset       = 28
	versionValidForOffset = 92
	minPageSize           = 512
	maxPageSize           = 65536
)

// Errors of CheckIntegrity.
var (
	// ErrCorrupt reports a database that fails PRAGMA quick_check.
	ErrCorrupt = errors.New("the database is corrupt")
	// ErrUnchecked reports a schema that needs a collation, a function or a tokenizer of the database's application.
	ErrUnchecked = errors.New("PRAGMA quick_check cannot run without the application")
)

// validateHeader accepts an empty file, which SQLite treats as an empty database.
func validateHeader(content *io.SectionReader) error {
	size := content.Size()
	if size == 0 {
		return nil
	}
	header := make([]byte, min(size, headerSize))
	if _, err := content.ReadAt(header, 0); err != nil {
		return err
	}
	if !bytes.HasPrefix(header, []byte(headerMagic)) {
		return fmt.Errorf("not a SQLite database: it starts with %q, expected %q (decompress an archive, decrypt an encrypted database, or load a SQL dump with sqlite3 first)",
			header[:min(len(header), len(headerMagic))], headerMagic)
	}
	if size < minPageSize {
		return fmt.Errorf("the file is truncated: it has %d bytes, less than one page", size)
	}
	pageSize := int64(binary.BigEndian.Uint16(header[pageSizeOffset:]))
	if pageSize == 1 {
		pageSize = maxPageSize
	}
	if pageSize < minPageSize || bits.OnesCount64(uint64(pageSize)) != 1 {
		return fmt.Errorf("the header has page size %d, expected a power of two from %d to %d", pageSize, minPageSize, maxPageSize)
	}
	getField := func(offset int) int64 { return int64(binary.BigEndian.Uint32(header[offset:])) }
	isPageCountValid := getField(changeCounterOffset) == getField(versionValidForOffset)
	if pageCount := getField(pageCountOffset); isPageCountValid && size < pageCount*pageSize {
		return fmt.Errorf("the file is truncated: it has %d bytes, expected %d pages of %d bytes", size, pageCount, pageSize)
	}
	return nil
}

// CheckIntegrity runs PRAGMA quick_check.
func (s *Snapshot) CheckIntegrity(ctx context.Context) error {
	const parameters = "mode=ro&immutable=1&_ignore_check_constraints=1"
	// SQLite reads any valid schema without the application, so only a later SQLITE_ERROR can mean that something of it is missing.
	_, err := s.runQuery(ctx, parameters, "SELECT count(*) FROM sqlite_schema")
	isSchemaValid, result := err == nil, ""
	if isSchemaValid {
		result, err = s.runQuery(ctx, parameters, "PRAGMA quick_check(1)")
	}
	sqliteError, _ := errors.AsType[sqlite3.Error](err)
	switch {
	case sqliteError.Code == sqlite3.ErrError && isSchemaValid:
		return fmt.Errorf("%w: %w", ErrUnchecked, err)
	case sqliteError.Code == sqlite3.ErrError || sqliteError.Code == sqlite3.ErrCorrupt || sqliteError.Code == sqlite3.ErrNotADB:
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil || result == "ok":
		return err
	case strings.HasPrefix(result, "unable to validate the inverted index") && strings.HasSuffix(result, "SQL logic error"):
		// A full-text table reports the lack of its functions as a row. The pages of the file are checked before it.
		return fmt.Errorf("%w: %s", ErrUnchecked, result)
	}
	return fmt.Errorf("%w: PRAGMA quick_check reports %q", ErrCorrupt, result)
}

// recoverDatabase rolls back the hot journal of the scratch copy, and moves its WAL into the main file.
func (s *Snapshot) recoverDatabase(ctx context.Context) error {
	isBusy, err := s.runQuery(ctx, "mode=rw&_synchronous=OFF", "PRAGMA wal_checkpoint(TRUNCATE)")
	if err == nil && isBusy != "0" {
		return errors.New("the checkpoint of the private copy is incomplete")
	}
	return err
}

func (s *Snapshot) runQuery(ctx context.Context, parameters, query string) (string, error) {
	if s.scratch == nil {
		return queryDatabase(ctx, s.source.file.Name(), parameters, query)
	}
	result, err := queryDatabase(ctx, s.scratch.path, parameters+"&"+scratchParameters, query)
	return result, cmp.Or(s.scratch.getFailure(), err)
}

// queryDatabase returns the first column of the first row.
func queryDatabase(ctx context.Context, path, parameters, query string) (result string, err error) {
	if path, err = paths.MakeAbsolute(path); err != nil {
		return "", err
	}
	database, err := sql.Open("sqlite3", (&url.URL{Scheme: "file", Path: path, RawQuery: parameters}).String())
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	rows, err := database.QueryContext(ctx, query)
	if err != nil {
		return "", err
	}
	columns, err := rows.Columns()
	if err == nil && rows.Next() {
		destinations := []any{&result}
		for range columns[1:] {
			destinations = append(destinations, new(any))
		}
		err = rows.Scan(destinations...)
	}
	return result, errors.Join(err, rows.Err(), rows.Close())
}
