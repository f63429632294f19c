package engine

import (
	"cmp"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

func findSpillDirectory() string {
	return cmp.Or(host.GetVariable("TMPDIR"), volume.FindTemporaryDirectory())
}

func (s *Session) openSpill(c Call) error {
	directory := findSpillDirectory()
	if path := c.getText(); path != "" {
		directory = filepath.Dir(path)
	}
	file, err := spillfile.Create(directory)
	if err == nil {
		c.Result = int64(s.spillFiles.addValue(file))
	}
	return err
}

func (s *Session) closeSpill(c Call) error {
	s.spillFiles.getValue(c.Handle).Close()
	s.spillFiles.removeValue(c.Handle)
	return nil
}

// readSpill returns zeros for the bytes beyond the file's size.
func (s *Session) readSpill(c Call) error {
	if err := readPadded(s.spillFiles.getValue(c.Handle), c.Payload, c.Offset); !isShortRead(err) {
		return err
	}
	return nil
}

func (s *Session) writeSpill(c Call) error {
	_, err := s.spillFiles.getValue(c.Handle).WriteAt(c.Payload, c.Offset)
	return err
}

func (s *Session) truncateSpill(c Call) error {
	return s.spillFiles.getValue(c.Handle).Truncate(c.Offset)
}
