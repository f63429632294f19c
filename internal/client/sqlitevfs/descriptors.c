// Keeps the descriptors of the VFS apart from the standard streams of a host that has closed those.
// The Go runtime treats descriptors 0 to 2 as its own files, and the log goes to the last of them.
#include <fcntl.h>
#include <unistd.h>

#include "register.h"

// As before, a write to such a descriptor fails with EBADF, and it is closed after an exec.
void picket_reserve_standard_descriptors(void) {
    for (int standard = STDIN_FILENO; standard <= STDERR_FILENO; standard++) {
        if (fcntl(standard, F_GETFD) < 0) {
            int descriptor = open("/dev/null", O_RDONLY | O_CLOEXEC);
            if (descriptor > STDERR_FILENO) { // Another thread has taken the lower one.
                close(descriptor);
            }
        }
    }
}
