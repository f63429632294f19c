// Ruby's sqlite3 ignores the result of the commit when it ends a statement with unread RETURNING
// rows, as get_first_value does. An exception must not unwind SQLite's frames, so the rollback hook
// only records the failure, and wrappers of the two methods raise it.
#define _GNU_SOURCE
#include "ruby.h"

#include <stdint.h>

#include "caller.h"
#include "connector.h"
#include "host.h"

// Ruby evaluates this in the caller's binding. The compiled part has none of that binding's local
// variables, constants or refinements.
// The first call discards a failure from the garbage collector, which may be another connection's.
static const char wrap_methods_script[] =
    "::RubyVM::InstructionSequence.compile(<<'SCRIPT').eval\n"
    "if defined?(SQLite3::Statement) && !(SQLite3::Statement < PicketCommitCheck)\n"
    "  %i[close reset!].each do |name|\n"
    "    PicketCommitCheck.define_method(name) do\n"
    "      PicketCommitCheck.take_failure_count\n"
    "      result = super()\n"
    "      next result if PicketCommitCheck.take_failure_count == 0\n"
    "      raise SQLite3::IOException, '" DROPPED_COMMIT_MESSAGE "'\n"
    "    end\n"
    "  end\n"
    "  SQLite3::Statement.prepend(PicketCommitCheck)\n"
    "end\n"
    "SCRIPT\n";

// Returns an Integer, whose encoding, unlike that of true, is the same in each build of Ruby.
static uintptr_t take_failure_count(uintptr_t module) {
    return (uintptr_t)picket_swap_thread_flag(false) << 1 | 1;
}

bool picket_is_ruby_host(void) { return FIND_HOST_SYMBOL("ruby_thread_has_gvl_p") != NULL; }

void picket_wrap_ruby_methods(void) {
    static bool is_defined; // The global VM lock protects it.
    if (!picket_is_ruby_host() || !CALL_HOST(int, "ruby_thread_has_gvl_p", (void))()) {
        return;
    }
    if (!is_defined) {
        is_defined = true;
        uintptr_t module =
            CALL_HOST(uintptr_t, "rb_define_module", (const char *))("PicketCommitCheck");
        CALL_HOST(void, "rb_define_singleton_method",
                  (uintptr_t, const char *, uintptr_t (*)(uintptr_t), int))
        (module, "take_failure_count", take_failure_count, 0);
    }
    CALL_HOST(uintptr_t, "rb_eval_string_protect", (const char *, int *))
    (wrap_methods_script, &(int){0});
}

void picket_handle_ruby_rollback(void *connection) {
    if (picket_is_dropped_commit(connection, picket_find_copy(__builtin_return_address(0)))) {
        picket_swap_thread_flag(true);
    }
}
