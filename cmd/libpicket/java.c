// sqlite-jdbc ignores the result of the commit when it closes a ResultSet with unread RETURNING
// rows. The JVM throws a pending exception when the connector's native method returns.
#define _GNU_SOURCE
#include "java.h"

#include "caller.h"
#include "connector.h"
#include "host.h"

// A JavaVM and a JNIEnv each point to a table of functions, whose indexes JNI specifies.
typedef const abi_function *const *jni_interface;
enum { GET_ENV_INDEX = 6, FIND_CLASS_INDEX = 6, THROW_NEW_INDEX = 14, JNI_VERSION = 0x10006 };

bool picket_is_java_host(void) { return FIND_HOST_SYMBOL("JNI_GetCreatedJavaVMs") != NULL; }

// Returns NULL outside a Java thread.
static jni_interface get_environment(void) {
    jni_interface machine = NULL, environment = NULL;
    int count = 0;
    CALL_HOST(int, "JNI_GetCreatedJavaVMs", (jni_interface *, int, int *))(&machine, 1, &count);
    if (count > 0) {
        ((int (*)(jni_interface, jni_interface *, int))(*machine)[GET_ENV_INDEX])(
            machine, &environment, JNI_VERSION);
    }
    return environment;
}

void picket_handle_java_rollback(void *connection) {
    jni_interface environment =
        picket_is_dropped_commit(connection, picket_find_copy(__builtin_return_address(0)))
            ? get_environment()
            : NULL;
    if (environment == NULL) {
        return;
    }
    void *class = ((void *(*)(jni_interface, const char *))(*environment)[FIND_CLASS_INDEX])(
        environment, "java/sql/SQLException");
    if (class != NULL) { // Otherwise another exception is pending.
        ((int (*)(jni_interface, void *, const char *))(*environment)[THROW_NEW_INDEX])(
            environment, class, DROPPED_COMMIT_MESSAGE);
    }
}
