# The shell's `.dump` exited with 0 after an outage

A model that tested nested statements paused the nodes during `.dump` in shell 3.40.1. The output had no rows, and the exit status was 0. The only sign was its last line, `ROLLBACK; -- due to errors`. Release 0.2.0 has it too.

## Cause

`.dump` sets `writable_schema=ON`, with which SQLite accepts a failed load of the schema. The command returns success after failed reads.

## Fix

The VFS counts the reads that fail with `SQLITE_IOERR`. If that count changes between the command's `SAVEPOINT dump` and `RELEASE dump`, the shell prints the cause and exits with 1 (`shell.c`), as after a failed `.import`.
Shells 3.40.1 and 3.50.4 contain both statements. The exit also keeps later commands from using the partial schema.

## Cost

An interactive shell exits too. As for `.import`, `.trace` and `.auth` together can disable the check. The [check at the exit](bug-shell-commands-ignore-failed-reads.md), which covers all dot-commands, then still gives status 1.

## Tests

`TestShellExitsIfADumpIsIncomplete` fails each request of a dump in turn, and fails at the first without the fix. A dump with paused nodes now exits with 1.
`TestShellReportsIncompleteDumpAfterTraceAndAuth` does the same after those two commands, and fails without the check at the exit.
