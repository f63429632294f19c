# Python raised `SQLITE_IOERR` for a write that was stored

A model that tested the clients ran an `INSERT` with a TEMP trigger on an attached WAL database, after an unqualified `PRAGMA locking_mode=EXCLUSIVE` beside an open cursor. It raised without any fault, and the row was stored. `BEGIN IMMEDIATE` raised too. No release has this.

## Cause

The VFS answers `SQLITE_SCHEMA` there, so that SQLite rolls back and repeats the statement in the right locking mode. Python's rollback hook [ignored only the repetition of an expired statement](bug-python-defers-commits.md#two-more-bugs-that-i-found), and this one does not expire.
The first guess was `complete_hidden_ends`, but WAL mode takes the other source of that code, in `picket_lock_database`.

## Fix

Both sources mark the file, and the hook ignores one rollback within a step while the mark is set. The next attempt's first lock clears it, so it cannot hide the failure of that attempt's commit.
The hooks of Node.js and the shell act only on a reset, a finalization or a `COMMIT`, none of which is repeated.

## Cost

One store for each lock. This was not measured.

## Tests

`TestPythonRaisesNothingForARestartedWrite`. Its script raises without the fix.
