// Runs calls that only SQLite's C interface has. It answers each line of input with one line.
// Usage: commands EXTENSION_PATH URI
//
//     serialize PATH    Writes the image of main to PATH, and answers with its size or with NULL.
//     size              Answers with the xFileSize of main.
//     backup            Copies one page of main, and answers with the result code.
//     blob TEXT         Writes TEXT to the blob document.data, and answers with the result code.
//     step SQL          Steps SQL once, keeps the statement, and answers with the result code.
//     close             Resets each statement that has a row.
//     finalize          Finalizes the oldest statement of step, and answers with the result code.
//     thread LINE       Runs LINE in another thread, which is the same each time.
//     trace             Sets a trace callback, and answers with the number of its calls so far.
//     untrace           Removes the trace callback.
//     try SQL           Runs SQL, and answers with its result code.
//     Any other line    Is SQL, and is answered with its last value.
#include <pthread.h>
#include <string.h>

#include "connection.h"

enum { LINE_CAPACITY = 4096 };

static int keep_value(void *answer, int column_count, char **values, char **names) {
    snprintf(answer, LINE_CAPACITY, "%s", values[0]);
    return 0;
}

static void write_image(sqlite3 *connection, const char *path, char *answer) {
    sqlite3_int64 size;
    unsigned char *image = sqlite3_serialize(connection, "main", &size, 0);
    if (image == NULL) {
        strcpy(answer, "NULL");
        return;
    }
    FILE *file = fopen(path, "w");
    expect_equal(path, file != NULL && fwrite(image, size, 1, file) == 1 && fclose(file) == 0, 1);
    sqlite3_free(image);
    sprintf(answer, "%lld", size);
}

static void get_file_size(sqlite3 *connection, char *answer) {
    sqlite3_file *file;
    sqlite3_int64 size;
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, &file);
    expect_equal("xFileSize", file->pMethods->xFileSize(file, &size), SQLITE_OK);
    sprintf(answer, "%lld", size);
}

static void copy_first_page(sqlite3 *connection, char *answer) {
    sqlite3 *destination = open_database(":memory:", NULL);
    sqlite3_backup *backup = sqlite3_backup_init(destination, "main", connection, "main");
    sprintf(answer, "%d", sqlite3_backup_step(backup, 1) & 0xff);
    sqlite3_backup_finish(backup);
    sqlite3_close(destination);
}

static int write_blob(sqlite3 *connection, const char *text) {
    sqlite3_blob *blob;
    int code = sqlite3_blob_open(connection, "main", "document", "data", 1, 1, &blob);
    code = code == SQLITE_OK ? sqlite3_blob_write(blob, text, strlen(text), 0) : code;
    int close_code = sqlite3_blob_close(blob);
    return code == SQLITE_OK ? close_code : code;
}

static int count_event(unsigned event, void *event_count, void *statement, void *text) {
    ++*(int *)event_count;
    return 0;
}

static void run_line(sqlite3 *connection, const char *line, char *answer) {
    if (strncmp(line, "serialize ", strlen("serialize ")) == 0) {
        write_image(connection, line + strlen("serialize "), answer);
    } else if (strcmp(line, "size") == 0) {
        get_file_size(connection, answer);
    } else if (strcmp(line, "backup") == 0) {
        copy_first_page(connection, answer);
    } else if (strncmp(line, "blob ", strlen("blob ")) == 0) {
        sprintf(answer, "%d", write_blob(connection, line + strlen("blob ")));
    } else if (strncmp(line, "step ", strlen("step ")) == 0) {
        sqlite3_stmt *statement = NULL;
        sqlite3_prepare_v2(connection, line + strlen("step "), -1, &statement, NULL);
        sprintf(answer, "%d", sqlite3_step(statement));
    } else if (strcmp(line, "close") == 0) {
        for (sqlite3_stmt *cursor = NULL; (cursor = sqlite3_next_stmt(connection, cursor));) {
            sqlite3_reset(sqlite3_data_count(cursor) > 0 ? cursor : NULL);
        }
    } else if (strcmp(line, "finalize") == 0) {
        sqlite3_stmt *oldest = sqlite3_next_stmt(connection, NULL);
        while (sqlite3_next_stmt(connection, oldest) != NULL) {
            oldest = sqlite3_next_stmt(connection, oldest);
        }
        sprintf(answer, "%d", sqlite3_finalize(oldest));
    } else if (strcmp(line, "trace") == 0) {
        static int event_count;
        sqlite3_trace_v2(connection, SQLITE_TRACE_STMT, count_event, &event_count);
        sprintf(answer, "%d", event_count);
    } else if (strcmp(line, "untrace") == 0) {
        sqlite3_trace_v2(connection, 0, NULL, NULL);
    } else if (strncmp(line, "try ", strlen("try ")) == 0) {
        sprintf(answer, "%d", sqlite3_exec(connection, line + strlen("try "), NULL, NULL, NULL));
    } else {
        expect_equal(line, sqlite3_exec(connection, line, keep_value, answer, NULL), SQLITE_OK);
    }
}

// The two threads meet at the barrier before and after each line.
static struct {
    pthread_barrier_t barrier;
    sqlite3 *connection;
    char *line, *answer;
} worker;

static void *run_worker(void *unused) {
    for (;;) {
        pthread_barrier_wait(&worker.barrier);
        run_line(worker.connection, worker.line, worker.answer);
        pthread_barrier_wait(&worker.barrier);
    }
    return NULL;
}

static void run_line_in_worker(sqlite3 *connection, char *line, char *answer) {
    if (worker.connection == NULL) {
        worker.connection = connection;
        pthread_barrier_init(&worker.barrier, NULL, 2);
        expect_equal("pthread_create", pthread_create(&(pthread_t){0}, NULL, run_worker, NULL), 0);
    }
    worker.line = line;
    worker.answer = answer;
    pthread_barrier_wait(&worker.barrier);
    pthread_barrier_wait(&worker.barrier);
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *connection = open_database(arguments[2], NULL);
    expect_equal(arguments[2], sqlite3_errcode(connection), SQLITE_OK);
    for (char line[LINE_CAPACITY]; fgets(line, sizeof line, stdin) != NULL; fflush(stdout)) {
        char answer[LINE_CAPACITY] = "";
        line[strcspn(line, "\n")] = '\0';
        if (strncmp(line, "thread ", strlen("thread ")) == 0) {
            run_line_in_worker(connection, line + strlen("thread "), answer);
        } else {
            run_line(connection, line, answer);
        }
        puts(answer);
    }
    return 0;
}
