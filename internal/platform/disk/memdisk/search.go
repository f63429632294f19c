package memdisk

import (
	"bytes"
	"path"
	"slices"
)

// FindFiles returns the sorted paths of the files that contain pattern. It is no disk operation.
func (f *FileSystem) FindFiles(pattern []byte) (paths []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for directoryPath, parent := range f.directories {
		for name, file := range parent.entries {
			data := make([]byte, file.current.size)
			if file.current.readAt(data, 0); bytes.Contains(data, pattern) {
				paths = append(paths, path.Join(directoryPath, name))
			}
		}
	}
	slices.Sort(paths)
	return paths
}
