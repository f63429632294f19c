# A VFS that copied a journal's name crashed the host

A model that tested the clients wrapped `picket` in a pass-through VFS of APSW. The first write ended with SIGSEGV. Release 0.2.0 has it too.

## Cause

APSW passes a copy of the name of a journal or a WAL to `xOpen`. `open_file` called `sqlite3_database_file_object` on it, which takes the bytes before the name for a pointer.

## Fix

`open_file` first looks the address up among the open databases. For any other address it returns `SQLITE_CANTOPEN`, before anything is stored, and logs the cause. `journal_mode=MEMORY` opens no journal, and works.
The expected address comes from the pager once that is known, so it does not depend on the name that a wrapper has passed for the database itself.

A search by the name's text was not built. Connections to one database, and to databases of different clusters, have equal names, and a journal that is bound to the wrong one would not discard its own uncommitted writes.
The only other call of that function, in `pager.c`, takes its name from SQLite.

## Cost

The first version searched a list of the process's open files, which [cost a third of one server's throughput](bug-journal-open-searches-all-files.md). It is now a hash table.

## Tests

`TestCopiedJournalNameIsRefused` ends with SIGSEGV without the fix.

## A regression in forked children

A model that tested the connectors found that this check also refused the first write of a forked child in an inherited transaction, with `SQLITE_CANTOPEN` and the wrong cause. The child's list of open databases starts empty.
In a forked child, an unknown address now gives `SQLITE_IOERR` and the message about `fork`. A wrapper that copies the name gets that answer there too. `TestHostProcess/fork_after_load` fails without this.
