package spillfile

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpillFileAvoidsStandardDescriptors(t *testing.T) {
	directory := t.TempDir()
	savedInput, err := unix.Dup(unix.Stdin)
	if err := errors.Join(err, unix.Close(unix.Stdin)); err != nil {
		t.Fatal(err)
	}
	file, err := Create(directory)
	if err == nil {
		if descriptor := int(file.file.Fd()); descriptor <= unix.Stderr {
			t.Errorf("the spill file has descriptor %d, expected one above %d", descriptor, unix.Stderr)
		}
		file.Close()
	}
	if err := errors.Join(err, unix.Dup3(savedInput, unix.Stdin, 0), unix.Close(savedInput)); err != nil {
		t.Fatal(err)
	}
}
