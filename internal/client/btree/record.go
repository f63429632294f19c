package btree

// Serial types; see "Record Format" in SQLite's file format.
const (
	int64SerialType     = 6
	zeroSerialType      = 8
	oneSerialType       = 9
	firstBlobSerialType = 12
)

func isInteger(serialType uint64) bool {
	return 0 < serialType && serialType <= int64SerialType || serialType == zeroSerialType || serialType == oneSerialType
}

func getValueSize(serialType uint64) uint64 {
	if serialType >= firstBlobSerialType {
		return (serialType - firstBlobSerialType) / 2
	}
	return uint64([firstBlobSerialType]byte{0, 1, 2, 3, 4, 6, 8, 8}[serialType])
}

func parseInteger(serialType uint64, data []byte) int64 {
	if len(data) == 0 {
		return int64(serialType - zeroSerialType)
	}
	value := int64(int8(data[0]))
	for _, part := range data[1:] {
		value = value<<8 | int64(part)
	}
	return value
}

// parseColumn returns a column of record, or the serial type 0 if record lacks it.
func parseColumn(record []byte, columnIndex int) (serialType uint64, value []byte) {
	end, header := parseVarint(record)
	for range columnIndex + 1 {
		serialType, header = parseVarint(header)
		end = min(end, uint64(len(record))+1) + getValueSize(serialType)
	}
	if end > uint64(len(record)) {
		return 0, nil
	}
	return serialType, record[end-getValueSize(serialType) : end]
}

// parseIntegerColumn returns a column of record, or 0 if that is no integer.
func parseIntegerColumn(record []byte, columnIndex int) int64 {
	serialType, value := parseColumn(record, columnIndex)
	if !isInteger(serialType) {
		return 0
	}
	return parseInteger(serialType, value)
}
