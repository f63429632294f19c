package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	segmentSuffix = ".segment"
	// zeroWriteSize bounds the time for which a flush can queue behind the zeroing of a new file.
	zeroWriteSize = 256 << 10
)

// segmentFile is a file that holds one segment after another.
type segmentFile struct {
	// File is nil if the file is missing.
	disk.File
	number uint64
	// isDamaged marks a file that is missing or has the wrong size. It is never reused.
	isDamaged bool
	// unallocatedSize is the end of the file that may have holes, because the disk was full at its opening.
	unallocatedSize uint64
	residue         residue
}

// filePool creates, recycles and deletes segment files. One goroutine uses it at a time.
type filePool struct {
	fileSystem disk.FileSystem
	directory  string
	fileSize   uint64
	// zeros is nil if new files are only allocated.
	zeros []byte
	// pauseAfterWrite follows each write of zeros.
	pauseAfterWrite func(startTime time.Time)
	nextNumber      uint64
	// files and damagedFiles are not in the manifest, or are about to leave it.
	files, damagedFiles []segmentFile
	// unusedCount is the minimum length of files since the last call of markUnusedFiles.
	unusedCount int
	// surplusCount elements of files are due to be deleted, unless they are needed first.
	surplusCount int
	// shrinkingFile has left files, and has shrinkingSize bytes left to free. There is none if that is 0.
	shrinkingFile segmentFile
	shrinkingSize uint64
}

func (p *filePool) getPath(number uint64) string {
	return path.Join(p.directory, fmt.Sprintf("%08d%s", number, segmentSuffix))
}

// listFileNumbers returns the numbers of the segment files in the directory.
func (p *filePool) listFileNumbers() ([]uint64, error) {
	names, err := p.fileSystem.ListDirectory(p.directory)
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (p *filePool) openFile(number uint64) (segmentFile, error) {
	file, err := p.fileSystem.OpenFile(p.getPath(number), disk.OpenDirect)
	if errors.Is(err, fs.ErrNotExist) {
		return segmentFile{number: number, isDamaged: true}, nil
	} else if err != nil {
		return segmentFile{}, err
	}
	size, err := file.GetSize()
	opened := segmentFile{File: file, number: number, isDamaged: uint64(size) < p.fileSize, residue: residue{segment: unknownSegment}}
	if err == nil && !opened.isDamaged {
		err = opened.restoreSpace(p.fileSize)
	}
	if err != nil {
		return segmentFile{}, errors.Join(err, file.Close())
	}
	return opened, nil
}

// createFiles adds up to count durable files to the pool. It returns the error that stopped it.
func (p *filePool) createFiles(count int) (err error) {
	initialCount := len(p.files)
	for err == nil && len(p.files) < initialCount+count {
		err = p.createFile()
	}
	if len(p.files) > initialCount {
		if syncErr := p.fileSystem.SyncDirectory(p.directory); syncErr != nil {
			return errors.Join(syncErr, p.deleteFiles(len(p.files)-initialCount))
		}
	}
	return err
}

func (p *filePool) createFile() error {
	file, err := p.fileSystem.OpenFile(p.getPath(p.nextNumber), disk.OpenCreate|disk.OpenDirect)
	if err != nil {
		return err
	}
	p.files = append(p.files, segmentFile{File: file, number: p.nextNumber})
	p.nextNumber++
	if err := p.initializeFile(file); err != nil {
		return errors.Join(err, p.deleteFiles(1))
	}
	return nil
}

func (p *filePool) initializeFile(file disk.File) error {
	if err := file.Allocate(int64(p.fileSize)); err != nil {
		return err
	}
	for offset := uint64(0); p.zeros != nil && offset < p.fileSize; offset += zeroWriteSize {
		startTime := time.Now()
		if _, err := file.WriteAt(p.zeros[:min(zeroWriteSize, p.fileSize-offset)], int64(offset)); err != nil {
			return err
		}
		p.pauseAfterWrite(startTime)
	}
	return file.Sync()
}

// takeFiles removes up to count files from the pool and returns them.
func (p *filePool) takeFiles(count int) []segmentFile {
	remainingCount := max(len(p.files)-count, 0)
	files := slices.Clone(p.files[remainingCount:])
	p.files = p.files[:remainingCount]
	p.unusedCount, p.surplusCount = min(p.unusedCount, remainingCount), min(p.surplusCount, remainingCount)
	return files
}

// markUnusedFiles makes surplus as many files as were never needed since its last call.
func (p *filePool) markUnusedFiles() { p.surplusCount, p.unusedCount = p.unusedCount, len(p.files) }

// markAllFiles makes every file in the pool surplus.
func (p *filePool) markAllFiles() { p.surplusCount = len(p.files) }

func (p *filePool) hasSurplusFiles() bool { return p.surplusCount > 0 || p.shrinkingSize > 0 }

// shrinkSurplusFile frees up to freeStepSize bytes of one surplus file, if there is any.
func (p *filePool) shrinkSurplusFile() error {
	if !p.hasSurplusFiles() {
		return nil
	}
	if p.shrinkingSize == 0 {
		p.surplusCount--
		p.shrinkingFile, p.shrinkingSize = p.takeFiles(1)[0], p.fileSize
	}
	if p.shrinkingSize <= freeStepSize {
		return p.deleteShrinkingFile()
	}
	p.shrinkingSize -= freeStepSize
	return p.shrinkingFile.Truncate(int64(p.shrinkingSize))
}

// deleteShrinkingFile does nothing if no file is shrinking.
func (p *filePool) deleteShrinkingFile() error {
	file := p.shrinkingFile
	p.shrinkingFile, p.shrinkingSize = segmentFile{}, 0
	return p.deleteFile(file)
}

func (p *filePool) deleteFiles(count int) (err error) {
	for _, file := range p.takeFiles(count) {
		err = errors.Join(err, p.deleteFile(file))
	}
	return err
}

// deleteFile does not sync the directory: Open deletes any file that the manifest does not list.
func (p *filePool) deleteFile(file segmentFile) error {
	if file.File == nil {
		return nil
	}
	return errors.Join(file.Close(), p.fileSystem.RemoveFile(p.getPath(file.number)))
}

// addFile takes a file that leaves the manifest. It must not be reused or deleted before the manifest is saved.
func (p *filePool) addFile(file segmentFile) {
	if file.isDamaged {
		p.damagedFiles = append(p.damagedFiles, file)
	} else {
		p.files = append(p.files, file)
	}
}

func (p *filePool) deleteDamagedFiles() (err error) {
	for _, file := range p.damagedFiles {
		err = errors.Join(err, p.deleteFile(file))
	}
	p.damagedFiles = nil
	return err
}
