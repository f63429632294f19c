// Commits in a second thread after main has ended with pthread_exit, and closes no database.
// Usage: thread_exit EXTENSION_PATH
#include <pthread.h>
#include <unistd.h>

#include "connection.h"

static pthread_t main_thread;

static void *commit_after_main(void *unused) {
    pthread_join(main_thread, NULL);
    sleep(2); // The extension checks for the host's end every second, and must find this thread.
    sqlite3 *connection = open_database("file:thread_exit?vfs=picket", NULL);
    expect_result(connection, "CREATE TABLE item(value); INSERT INTO item VALUES (1)", SQLITE_OK);
    return NULL;
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    main_thread = pthread_self();
    pthread_create(&(pthread_t){0}, NULL, commit_after_main, NULL);
    pthread_exit(NULL);
}
