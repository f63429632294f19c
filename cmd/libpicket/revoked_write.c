#include "revoked_write.h"

#include <pthread.h>
#include <stdlib.h>

#include "caller.h"
#include "connection.h"
#include "connector.h"

typedef struct revoked_write {
    void *statement;
    struct revoked_write *next;
} revoked_write;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static revoked_write *_Atomic first_write;

bool picket_take_revoked_write(void *statement) {
    if (first_write == NULL) {
        return false;
    }
    pthread_mutex_lock(&mutex);
    revoked_write *previous = NULL, *write = first_write;
    while (write != NULL && write->statement != statement) {
        previous = write;
        write = write->next;
    }
    if (write != NULL && previous == NULL) {
        first_write = write->next;
    } else if (write != NULL) {
        previous->next = write->next;
    }
    pthread_mutex_unlock(&mutex);
    bool is_revoked = write != NULL;
    free(write);
    return is_revoked;
}

// Returns true, which ends the visit, if no memory is left.
static bool record_write(const abi_function *slots, void *statement) {
    (void)picket_take_revoked_write(statement);
    revoked_write *write = malloc(sizeof *write);
    if (write != NULL) {
        pthread_mutex_lock(&mutex);
        *write = (revoked_write){statement, first_write};
        first_write = write;
        pthread_mutex_unlock(&mutex);
    }
    return write == NULL;
}

void picket_revoke_pending_writes(sqlite3 *connection, const abi_function *slots) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    (void)picket_has_pending_write(connection, slots, record_write);
    (void)sqlite.exec(connection, "ROLLBACK", NULL, NULL, NULL);
}
