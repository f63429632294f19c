// The calls of the Java Native Interface that the extension needs. It is built without a JDK.
#ifndef PICKET_JNI_CALLS_H
#define PICKET_JNI_CALLS_H

#include <stdbool.h>
#include <stddef.h>

#include "abi.h"
#include "host.h"

// A JavaVM and a JNIEnv each point to a table of functions, whose indexes JNI specifies.
typedef const abi_function *const *jni_interface;
enum {
    JNI_VERSION = 0x10006,
    GET_ENV_INDEX = 6, // Of a JavaVM.
    FIND_CLASS_INDEX = 6,
    THROW_NEW_INDEX = 14,
    EXCEPTION_CLEAR_INDEX = 17,
    PUSH_LOCAL_FRAME_INDEX = 19,
    POP_LOCAL_FRAME_INDEX = 20,
    IS_SAME_OBJECT_INDEX = 24,
    NEW_LOCAL_REF_INDEX = 25,
    GET_OBJECT_CLASS_INDEX = 31,
    IS_INSTANCE_OF_INDEX = 32,
    GET_METHOD_ID_INDEX = 33,
    CALL_OBJECT_METHOD_INDEX = 34,
    CALL_BOOLEAN_METHOD_INDEX = 37,
    CALL_VOID_METHOD_INDEX = 61,
    GET_STATIC_METHOD_ID_INDEX = 113,
    CALL_STATIC_OBJECT_METHOD_INDEX = 114,
    NEW_STRING_UTF_INDEX = 167,
    GET_ARRAY_LENGTH_INDEX = 171,
    GET_OBJECT_ARRAY_ELEMENT_INDEX = 173,
    REGISTER_NATIVES_INDEX = 215,
    NEW_WEAK_GLOBAL_REF_INDEX = 226,
    EXCEPTION_CHECK_INDEX = 228,
};

enum { MAX_JAVA_FRAME_COUNT = 16, LOCAL_REFERENCE_CAPACITY = 512 };

#define CALL_JNI(result, index, ...) ((result(*)(jni_interface, __VA_ARGS__))(*environment)[index])

// Returns NULL outside a Java thread.
static inline jni_interface get_environment(void) {
    jni_interface machine = NULL, environment = NULL;
    int count = 0;
    CALL_HOST(int, "JNI_GetCreatedJavaVMs", (jni_interface *, int, int *))(&machine, 1, &count);
    if (count > 0) {
        ((int (*)(jni_interface, jni_interface *, int))(*machine)[GET_ENV_INDEX])(
            machine, &environment, JNI_VERSION);
    }
    return environment;
}

static inline bool has_exception(jni_interface environment) {
    return ((unsigned char (*)(jni_interface))(*environment)[EXCEPTION_CHECK_INDEX])(environment);
}

static inline void clear_exception(jni_interface environment) {
    ((void (*)(jni_interface))(*environment)[EXCEPTION_CLEAR_INDEX])(environment);
}

// This and the next functions return NULL or false if an exception is pending or an object is NULL.
static inline void *find_class(jni_interface environment, const char *name) {
    return has_exception(environment)
               ? NULL
               : CALL_JNI(void *, FIND_CLASS_INDEX, const char *)(environment, name);
}

static inline void *find_method(jni_interface environment, void *object, const char *name,
                                const char *signature) {
    return object == NULL || has_exception(environment)
               ? NULL
               : CALL_JNI(void *, GET_METHOD_ID_INDEX, void *, const char *, const char *)(
                     environment,
                     CALL_JNI(void *, GET_OBJECT_CLASS_INDEX, void *)(environment, object), name,
                     signature);
}

static inline void *call_getter(jni_interface environment, void *object, const char *name,
                                const char *signature) {
    void *method = find_method(environment, object, name, signature);
    void *result = method == NULL ? NULL
                                  : CALL_JNI(void *, CALL_OBJECT_METHOD_INDEX, void *, void *,
                                             ...)(environment, object, method);
    return has_exception(environment) ? NULL : result;
}

static inline bool call_predicate(jni_interface environment, void *object, const char *name,
                                  const char *signature, void *argument) {
    void *method = find_method(environment, object, name, signature);
    bool result = method != NULL && CALL_JNI(unsigned char, CALL_BOOLEAN_METHOD_INDEX, void *,
                                             void *, ...)(environment, object, method, argument);
    return !has_exception(environment) && result;
}

static inline void *call_factory(jni_interface environment, const char *class_name,
                                 const char *name, const char *signature) {
    void *class = find_class(environment, class_name);
    void *method = class == NULL
                       ? NULL
                       : CALL_JNI(void *, GET_STATIC_METHOD_ID_INDEX, void *, const char *,
                                  const char *)(environment, class, name, signature);
    void *result = method == NULL ? NULL
                                  : CALL_JNI(void *, CALL_STATIC_OBJECT_METHOD_INDEX, void *,
                                             void *, ...)(environment, class, method);
    return has_exception(environment) ? NULL : result;
}

static inline int get_length(jni_interface environment, void *array) {
    return array == NULL || has_exception(environment)
               ? 0
               : CALL_JNI(int, GET_ARRAY_LENGTH_INDEX, void *)(environment, array);
}

static inline void *get_element(jni_interface environment, void *array, int index) {
    return CALL_JNI(void *, GET_OBJECT_ARRAY_ELEMENT_INDEX, void *, int)(environment, array, index);
}

static inline bool is_instance(jni_interface environment, void *object, void *class) {
    return object != NULL && class != NULL &&
           CALL_JNI(unsigned char, IS_INSTANCE_OF_INDEX, void *, void *)(environment, object,
                                                                         class);
}

// Returns an array of this thread's frames with their local variables, from Java 9 on.
static inline void *get_frames(jni_interface environment) {
    void *walker = call_factory(environment, "java/lang/LiveStackFrame", "getStackWalker",
                                "()Ljava/lang/StackWalker;");
    void *builder = call_factory(environment, "java/util/stream/Stream", "builder",
                                 "()Ljava/util/stream/Stream$Builder;");
    void *method = find_method(environment, walker, "forEach", "(Ljava/util/function/Consumer;)V");
    if (method != NULL) {
        CALL_JNI(void, CALL_VOID_METHOD_INDEX, void *, void *, ...)
        (environment, walker, method, builder);
    }
    return call_getter(environment,
                       call_getter(environment, builder, "build", "()Ljava/util/stream/Stream;"),
                       "toArray", "()[Ljava/lang/Object;");
}

static inline bool is_frame_of(jni_interface environment, void *frame, const char *package_prefix) {
    void *prefix =
        CALL_JNI(void *, NEW_STRING_UTF_INDEX, const char *)(environment, package_prefix);
    void *name = call_getter(environment, frame, "getClassName", "()Ljava/lang/String;");
    return call_predicate(environment, name, "startsWith", "(Ljava/lang/String;)Z", prefix);
}

// It keeps a pending exception.
static inline void throw_sql_exception(jni_interface environment, const char *message) {
    void *class = find_class(environment, "java/sql/SQLException");
    if (class != NULL) {
        CALL_JNI(int, THROW_NEW_INDEX, void *, const char *)(environment, class, message);
    }
}

#endif
