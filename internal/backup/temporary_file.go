package backup

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// temporarySpaceDivisor leaves room for the spill file of an overwrite, which is as large as the extracted file, and for other programs.
const temporarySpaceDivisor = 3

// measureTemporarySpace returns the bytes that the temporary files of one operation may take.
func measureTemporarySpace() (int64, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(volume.FindTemporaryDirectory(), &fileSystem); err != nil {
		return 0, fmt.Errorf("temporary directory %q: %w", volume.FindTemporaryDirectory(), err)
	}
	return int64(fileSystem.Bavail) * fileSystem.Bsize / temporarySpaceDivisor, nil
}

// createTemporaryFile returns a file that is already unlinked.
func createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp(volume.FindTemporaryDirectory(), "picket-backup-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// useTemporaryFile calls use with an empty file, and then deletes that.
func useTemporaryFile(use func(*os.File) error) error {
	file, err := createTemporaryFile()
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return use(file)
}
