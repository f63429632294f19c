// What a worker remembers of each database, because it must outlast the agent.
#include <stdlib.h>
#include <string.h>

#include "glue.h"

// Records are never unlinked, so a lookup needs no lock, and a forked child can use them.
enum { BUCKET_COUNT = 4093 };
static picket_database_record *buckets[BUCKET_COUNT];

// config_path is a result of picket_find_shared_config, and name the argument of xOpen. Returns
// NULL without memory.
picket_database_record *picket_get_database_record(const char *config_path, const char *name) {
    size_t size = strcspn(name, (char[]){NAME_SUFFIX_SEPARATOR, '\0'}), hash = 0;
    for (size_t index = 0; index < size; index++) {
        hash = hash * 31 + (unsigned char)name[index];
    }
    picket_database_record **bucket = &buckets[hash % BUCKET_COUNT], *added = NULL;
    for (picket_database_record *first = LOAD(*bucket);;) {
        for (picket_database_record *record = first; record != NULL; record = record->next) {
            if (record->config_path == config_path && strncmp(record->name, name, size) == 0 &&
                record->name[size] == '\0') {
                free(added);
                return record;
            }
        }
        if (added == NULL && (added = calloc(1, sizeof *added + size + 1)) == NULL) {
            return NULL;
        }
        added->next = first;
        added->config_path = config_path;
        memcpy(added->name, name, size);
        if (COMPARE_AND_SWAP(*bucket, &first, added)) {
            return added;
        }
    }
}
