package disk

import (
	"sync"
	"time"
)

// StallDetector is a FileSystem that measures how long its changes wait. It is safe for concurrent use.
type StallDetector struct {
	FileSystem

	mutex sync.Mutex
	// operations has the running changes, and zero elements for reuse.
	operations []runningOperation
	// progressTime is the end of the latest direct write.
	progressTime time.Time
}

type runningOperation struct {
	startTime time.Time
	isDirect  bool
}

// MeasureStall returns the longest time for which a running change has waited, or 0. Any change other than a direct
// write, such as the Sync of a large file, may be slow on a working disk. It counts only since the last direct write has ended.
func (d *StallDetector) MeasureStall() (duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, operation := range d.operations {
		switch {
		case operation.startTime.IsZero():
		case operation.isDirect:
			duration = max(duration, time.Since(operation.startTime))
		default:
			duration = max(duration, min(time.Since(operation.startTime), time.Since(d.progressTime)))
		}
	}
	return duration
}

// beginOperation returns the argument for endOperation.
func (d *StallDetector) beginOperation(isDirect bool) (index int) {
	operation := runningOperation{time.Now(), isDirect}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range d.operations {
		if d.operations[index].startTime.IsZero() {
			d.operations[index] = operation
			return index
		}
	}
	d.operations = append(d.operations, operation)
	return len(d.operations) - 1
}

func (d *StallDetector) endOperation(index int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.operations[index].isDirect {
		d.progressTime = time.Now()
	}
	d.operations[index] = runningOperation{}
}

// OpenFile implements FileSystem.
func (d *StallDetector) OpenFile(path string, flags OpenFlags) (File, error) {
	defer d.endOperation(d.beginOperation(false))
	file, err := d.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return &measuredFile{file, d, flags&OpenDirect != 0}, nil
}

// RemoveFile implements FileSystem.
func (d *StallDetector) RemoveFile(path string) error {
	defer d.endOperation(d.beginOperation(false))
	return d.FileSystem.RemoveFile(path)
}

// RenameFile implements FileSystem.
func (d *StallDetector) RenameFile(oldPath, newPath string) error {
	defer d.endOperation(d.beginOperation(false))
	return d.FileSystem.RenameFile(oldPath, newPath)
}

// CreateDirectory implements FileSystem.
func (d *StallDetector) CreateDirectory(path string) error {
	defer d.endOperation(d.beginOperation(false))
	return d.FileSystem.CreateDirectory(path)
}

// SyncDirectory implements FileSystem.
func (d *StallDetector) SyncDirectory(path string) error {
	defer d.endOperation(d.beginOperation(false))
	return d.FileSystem.SyncDirectory(path)
}

// measuredFile is a file of a StallDetector. Reads are not measured, because any other replica can serve them.
type measuredFile struct {
	File
	detector *StallDetector
	isDirect bool
}

func (f *measuredFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.detector.endOperation(f.detector.beginOperation(f.isDirect))
	return f.File.WriteAt(p, offset)
}

func (f *measuredFile) Truncate(size int64) error {
	defer f.detector.endOperation(f.detector.beginOperation(false))
	return f.File.Truncate(size)
}

func (f *measuredFile) Allocate(size int64) error {
	defer f.detector.endOperation(f.detector.beginOperation(false))
	return f.File.Allocate(size)
}

func (f *measuredFile) PunchHole(offset, size int64) error {
	defer f.detector.endOperation(f.detector.beginOperation(false))
	return f.File.PunchHole(offset, size)
}

func (f *measuredFile) Sync() error {
	defer f.detector.endOperation(f.detector.beginOperation(false))
	return f.File.Sync()
}
