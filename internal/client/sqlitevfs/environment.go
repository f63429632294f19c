package sqlitevfs

// #include <stdlib.h>
import "C"

import "unsafe"

// getHostVariable reads the C library's environment. os.Getenv has a copy from the start of
// the process, and so misses what a host in another language has set since.
func getHostVariable(name string) string {
	cName := append([]byte(name), 0)
	return C.GoString(C.getenv((*C.char)(unsafe.Pointer(&cName[0]))))
}
