package memdisk

import "sync/atomic"

// Injector describes a fault to inject at one I/O operation of a workload.
type Injector struct {
	// Stop is (*FileSystem).Crash or (*FileSystem).Kill. If it is nil, the operation fails with Err instead.
	Stop func(*FileSystem) *FileSystem
	Err  error
}

// RunWithFault calls workload, and injects the fault before operation faultIndex
// of fileSystem, counted from 0. It reports whether the workload got that far,
// and returns the disk that the next process sees: the result of Stop, or else
// of a Crash after the workload.
func (i Injector) RunWithFault(fileSystem *FileSystem, faultIndex int, workload func()) (next *FileSystem, isInjected bool) {
	var operationCount atomic.Int64
	var stopped atomic.Pointer[FileSystem]
	fileSystem.SetFaultHook(func(Operation) error {
		if operationCount.Add(1)-1 != int64(faultIndex) {
			return nil
		}
		if i.Stop != nil {
			stopped.Store(i.Stop(fileSystem))
		}
		return i.Err
	})
	workload()
	if next = stopped.Load(); next == nil {
		next = fileSystem.Crash()
	}
	return next, operationCount.Load() > int64(faultIndex)
}
