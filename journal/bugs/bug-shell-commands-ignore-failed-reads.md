# The shell's `.clone`, `.sha3sum` and `.tables` exited with 0 after a failed read

A model that tested the connectors ran dot-commands during an outage and after a handover. `.clone` wrote empty tables, `.sha3sum` printed a wrong hash, others printed nothing, and the exit status was 0. Release 0.2.0 has it too.

## Cause

These commands take a failed `sqlite3_step` for the end of the rows. [The earlier check](bug-incomplete-dump-succeeds.md) covered only `.dump`.

## Fix

If a read of a Picket database has failed and the shell is about to exit with 0, it prints the cause and exits with 1. This covers every command. A failed SQL statement of the input already gives a failure status, and the shell continues after it as before.
`.clone` runs between two statements that the extension can recognize, so the shell exits directly after it, as after `.dump`.
The count of failures now excludes writes and closes, so a checkpoint that fails to write after a stored commit does not change the status.

The first version still counted the reads of a checkpoint. A model that tested this fix took a database over before the shell closed it in WAL mode, and got status 1 for a script that was stored.
The count now excludes the calls between `SQLITE_FCNTL_CKPT_START` and `SQLITE_FCNTL_CKPT_DONE`. `TestShellSucceedsAfterFailedCheckpointAtClose` fails without that.

## Cost

The status is also 1 after a failed read in `-cmd` or `-init`, whose errors the shell otherwise ignores without `-bail`.

## Scripts that continued

After the other commands, the shell ran the rest of its input, also with `-bail`. With that option, the extension now exits at the failed read, before any wrong output. The message then lacks the line number of a failed statement.
The setting of `.bail` is private. But the shell prints the error of a statement before it prepares the next one, so a failure without a message is an ignored one, and the authorizer exits then, unless the input is a terminal.
An exit at the end of the failed statement was rejected: `.sha3sum` runs its query through the function that runs the input, so that would also end the shell after an ordinary failed query.
A model that tested this found that `.open` cleared the message of a reported failure, so the shell exited there. The open now records that it has seen one.

Without `-bail`, the command could still [print wrong output](bug-dot-command-prints-wrong-output.md).

## Tests

`TestShellReportsFailedReads` fails each request of three commands in turn, and fails without the fix. It runs with `-bail` and with `.bail on`.
