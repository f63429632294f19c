// Finds an open database file for the calls that SQLite makes without one.
//
// Each transaction in a rollback mode makes a lookup, so the index is a hash table with a mutex for
// each bucket. See journal/bugs/bug-journal-open-searches-all-files.md.
#include <pthread.h>

#include "glue.h"

// A prime, because most keys are aligned addresses.
enum { BUCKET_COUNT = 8191 };

typedef struct {
    pthread_mutex_t mutex;
    LIST_HEAD(, picket_index_entry) entries;
} index_bucket;

static index_bucket buckets[BUCKET_COUNT]; // On Linux, PTHREAD_MUTEX_INITIALIZER is all zeros.

static index_bucket *lock_bucket(uint64_t key) {
    index_bucket *bucket = &buckets[key % BUCKET_COUNT];
    pthread_mutex_lock(&bucket->mutex);
    return bucket;
}

// Is for a forked child, which has one thread.
static void clear_index(void) {
    for (int index = 0; index < BUCKET_COUNT; index++) {
        buckets[index] = (index_bucket){.mutex = PTHREAD_MUTEX_INITIALIZER};
    }
}

__attribute__((constructor)) static void register_fork_handler(void) {
    pthread_atfork(NULL, NULL, clear_index);
}

// Replaces file's key of that kind, or removes it if key is 0. Only file's connection calls this.
void picket_set_file_key(picket_file *file, picket_key_kind kind, uint64_t key) {
    picket_index_entry *entry = &file->index_entries[kind];
    if (entry->key == key || picket_is_inherited(file->vfs)) {
        return;
    }
    if (entry->key != 0) {
        index_bucket *bucket = lock_bucket(entry->key);
        LIST_REMOVE(entry, link);
        pthread_mutex_unlock(&bucket->mutex);
    }
    *entry = (picket_index_entry){.file = file, .kind = kind, .key = key};
    if (key != 0) {
        index_bucket *bucket = lock_bucket(key);
        LIST_INSERT_HEAD(&bucket->entries, entry, link);
        pthread_mutex_unlock(&bucket->mutex);
    }
}

// Returns a file with that key for which matches, unless it is NULL, returns true, or else NULL.
// No other thread can close the file during the call of matches.
picket_file *picket_find_file(picket_key_kind kind, uint64_t key,
                              bool (*matches)(const picket_file *)) {
    index_bucket *bucket = lock_bucket(key);
    picket_index_entry *entry = LIST_FIRST(&bucket->entries);
    while (entry != NULL && (entry->key != key || entry->kind != kind ||
                             (matches != NULL && !matches(entry->file)))) {
        entry = LIST_NEXT(entry, link);
    }
    picket_file *file = entry != NULL ? entry->file : NULL;
    pthread_mutex_unlock(&bucket->mutex);
    return file;
}
