#include "default_methods.h"

#include <stdbool.h>
#include <stddef.h>

enum { SECTOR_SIZE = 4096 };

int picket_sync_nothing(abi_file *file, int flags) { return ABI_OK; }

int picket_truncate_nothing(abi_file *file, abi_int64 size) { return ABI_OK; }

int picket_get_zero_size(abi_file *file, abi_int64 *size) {
    *size = 0;
    return ABI_OK;
}

int picket_get_sector_size(abi_file *file) { return SECTOR_SIZE; }

// These flags remove journal syncs, journal header rewrites and the padding of WAL commits.
int picket_get_characteristics(abi_file *file) {
    return ABI_IOCAP_SAFE_APPEND | ABI_IOCAP_SEQUENTIAL | ABI_IOCAP_POWERSAFE_OVERWRITE;
}

int picket_ignore_control(abi_file *file, int opcode, void *argument) { return ABI_NOTFOUND; }

int picket_ignore_lock(abi_file *file, int level) { return ABI_OK; }

int picket_report_unreserved(abi_file *file, int *is_reserved) {
    *is_reserved = false;
    return ABI_OK;
}

int picket_refuse_index_map(abi_file *file, int region, int size, int extends,
                            void volatile **address) {
    *address = NULL;
    return ABI_IOERR_SHMMAP;
}

int picket_refuse_index_lock(abi_file *file, int first_slot, int slot_count, int flags) {
    return ABI_IOERR_SHMLOCK;
}

void picket_ignore_index_barrier(abi_file *file) {}

int picket_ignore_index_unmap(abi_file *file, int deletes) { return ABI_OK; }

// A NULL address makes SQLite call xRead.
int picket_fetch_nothing(abi_file *file, abi_int64 offset, int size, void **address) {
    *address = NULL;
    return ABI_OK;
}

int picket_unfetch_nothing(abi_file *file, abi_int64 offset, void *address) { return ABI_OK; }
