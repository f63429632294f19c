// Frees the address space of the Go runtime's page allocator in a forked child, which never runs
// that runtime, and needs the space for its own.
//
// The allocator reserves about 1,100 MiB for its tables, at no given address, before the heap gets
// its first arena at a given one. Inherited connections point only into the heap.
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/mman.h>

#include "runtime.h"

enum { MAX_RESERVATION_COUNT = 8, MIN_RESERVATION_SIZE = 64 << 20 };

static struct {
    void *address;
    size_t size;
} reservations[MAX_RESERVATION_COUNT];
static _Atomic int reservation_count; // Only the runtime's first thread raises it.
static _Atomic bool has_heap;

void *__real_mmap(void *address, size_t size, int protection, int flags, int descriptor,
                  off_t offset);

void *__wrap_mmap(void *address, size_t size, int protection, int flags, int descriptor,
                  off_t offset) {
    void *result = __real_mmap(address, size, protection, flags, descriptor, offset);
    if (has_heap || !picket_is_runtime_thread || protection != PROT_NONE) {
        return result;
    }
    has_heap = address != NULL;
    if (!has_heap && result != MAP_FAILED && size >= MIN_RESERVATION_SIZE &&
        reservation_count < MAX_RESERVATION_COUNT) {
        reservations[reservation_count].address = result;
        reservations[reservation_count].size = size;
        reservation_count++;
    }
    return result;
}

static void free_reservations(void) {
    while (reservation_count > 0) {
        int index = --reservation_count;
        munmap(reservations[index].address, reservations[index].size);
    }
}

__attribute__((constructor)) static void watch_forks(void) {
    pthread_atfork(NULL, NULL, free_reservations);
}
