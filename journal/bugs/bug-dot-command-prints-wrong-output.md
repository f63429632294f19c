# Without -bail, .sha3sum printed a wrong hash

This remained after a model had [fixed the shell's exit status](bug-shell-commands-ignore-failed-reads.md). After a failed read, `.sha3sum` printed the hash of the rows before it, and `.tables` printed nothing. A following `.system` still ran.

## Cause

The extension could not tell a dot-command's statement from one of the input, after whose failure the shell must continue. So it exited only at the next statement.

## Fix

The shell's functions have no symbols, but `.load` is a dot-command. The caller of `sqlite3_load_extension` is thus the function that runs all of them, and its caller reads the input.
If a read fails within the first, and not within the input of a `.read`, the shell exits at once with the cause (`shell.c`). The transactions of `.import`, `.clone` and `.dump` keep their own reports.

After `SELECT load_extension`, the extension compares the stack of that statement with that of the next `.open`. They part in the function that reads the input.

## What remains

If that statement is an argument of the shell, the stacks part in `main`, which calls both functions, so the next frame can be either. If only `ATTACH` opens a Picket database, no stack is known to be that of a dot-command.
Such a shell still exits only before its next statement. A wrong guess would end it at each failed SQL statement.

## Cost

An interactive shell exits too, as it does for `.dump`. If `.load` was an argument of the shell, a failed read in the script of a `.read` also ends it.

## Test

`TestShellReportsFailedReads` fails without the fix, and shows the cases of an argument, of `.read` and of `ATTACH`.
