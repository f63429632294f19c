package btree

import (
	"encoding/binary"
	"io"
	"math"
)

// ReadDatabaseSize returns the size in bytes that the header of file gives the database, or math.MaxInt64 if it gives none.
// SQLite never reads beyond that size. See https://www.sqlite.org/fileformat2.html#in_header_database_size.
func ReadDatabaseSize(file io.ReaderAt) (int64, error) {
	var header [100]byte
	if _, err := file.ReadAt(header[:], 0); err == io.EOF {
		return math.MaxInt64, nil
	} else if err != nil {
		return 0, err
	}
	order := binary.BigEndian
	pageSize, changeCounter, pageCount, validCounter := int64(order.Uint16(header[16:])), order.Uint32(header[24:]), order.Uint32(header[28:]), order.Uint32(header[92:])
	if pageSize == 1 {
		pageSize = 1 << 16
	}
	if string(header[:16]) != "SQLite format 3\x00" || pageSize == 0 || pageCount == 0 || changeCounter != validCounter {
		return math.MaxInt64, nil
	}
	return int64(pageCount) * pageSize, nil
}
