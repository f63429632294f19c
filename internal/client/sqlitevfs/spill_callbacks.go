package sqlitevfs

import (
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
)

// spillFiles holds the parts of journals and temporary files that journal.c does not keep in memory.
var spillFiles handleTable[spillfile.File]

// openSpill creates a file in the directory of the path in data, or in the default one if that is NULL.
func openSpill(r *request) error {
	directory := findSpillDirectory()
	if path := r.getText(); path != "" {
		directory = filepath.Dir(path)
	}
	file, err := spillfile.Create(directory)
	if err == nil {
		setOutput(r, spillFiles.addValue(file))
	}
	return err
}

func (r *request) getSpill() *spillfile.File { return spillFiles.getValue(uintptr(r.call.handle)) }

func closeSpill(r *request) error {
	r.getSpill().Close()
	spillFiles.removeValue(uintptr(r.call.handle))
	return nil
}

// readSpill returns zeros for the bytes beyond the file's size.
func readSpill(r *request) error {
	if err := readPadded(r.getSpill(), r.getOutput(), r.getOffset()); !isShortRead(err) {
		return err
	}
	return nil
}

func writeSpill(r *request) error {
	_, err := r.getSpill().WriteAt(r.getData(), r.getOffset())
	return err
}

func truncateSpill(r *request) error { return r.getSpill().Truncate(r.getOffset()) }
