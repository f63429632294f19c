// Package paths resolves the paths that users give.
package paths

import (
	"os"
	"path/filepath"
	"strings"
)

// MakeAbsolute returns an absolute path of the file that the kernel finds at path.
// filepath.Abs names another one if ".." follows a symbolic link, also one in $PWD.
func MakeAbsolute(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	index := strings.LastIndex(path+"/", "/../")
	if index < 0 {
		return filepath.Clean(path), nil
	}
	end := index + len("/..")
	directory, err := filepath.EvalSymlinks(path[:end])
	return filepath.Join(directory, path[end:]), err
}
