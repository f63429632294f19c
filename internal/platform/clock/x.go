package clock

import (
	"os"
	"strconv"
)

// X reads an experimental setting.
func X(name string, value int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return value
}
