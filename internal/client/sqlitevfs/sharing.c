// Decides whether an open uses the agent. The engine cannot, because a worker starts no Go runtime.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "glue.h"
#include "register.h"

// Like the engine, this reads each configuration once.
typedef struct known_config {
    struct known_config *next;
    char *path;
    bool is_shared;
} known_config;

static known_config *known_configs;

// The engine validates the JSON. It ignores the case of a key.
static bool has_share_setting(FILE *stream) {
    char *text = NULL;
    int match_size = 0;
    if (getdelim(&text, &(size_t){0}, '\0', stream) > 0) {
        for (char *key = text; match_size == 0 && (key = strcasestr(key, "\"share\"")) != NULL;) {
            sscanf(key += strlen("\"share\""), " : \"host\"%n", &match_size);
        }
    }
    free(text);
    return match_size > 0;
}

static char *make_absolute(const char *path) {
    char *directory = path[0] == '/' ? NULL : getcwd(NULL, 0), *result;
    if (directory == NULL) {
        return strdup(path);
    }
    int size = asprintf(&result, "%s/%s", directory, path);
    free(directory);
    return size < 0 ? NULL : result;
}

// Returns NULL for an unreadable file, whose error the engine in this process then reports.
static const known_config *load_config(const char *relative_path) {
    char *path = make_absolute(relative_path);
    known_config *config = path != NULL ? LOAD(known_configs) : NULL;
    while (config != NULL && strcmp(config->path, path) != 0) {
        config = config->next;
    }
    struct stat status; // A read would take the content of a pipe from the engine.
    bool is_new =
        config == NULL && path != NULL && stat(path, &status) == 0 && S_ISREG(status.st_mode);
    FILE *stream = is_new ? fopen(path, "re") : NULL;
    if (stream != NULL && (config = malloc(sizeof *config)) != NULL) {
        *config = (known_config){NULL, path, has_share_setting(stream)};
        while (!COMPARE_AND_SWAP(known_configs, &config->next, config)) {
        }
    } else {
        free(path);
    }
    if (stream != NULL) {
        fclose(stream);
    }
    return config;
}

const char *picket_find_shared_config(const char *share, const char *path) {
    path = path != NULL ? path : getenv("PICKET_CONFIG");
    bool may_share = path != NULL && (share == NULL || strcmp(share, "host") == 0);
    const known_config *config = may_share ? load_config(path) : NULL;
    return config != NULL && (share != NULL || config->is_shared) ? config->path : NULL;
}
