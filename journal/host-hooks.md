# What a hook in the host may do

## Problem

Release 0.3.1 tried to protect programs that leak a transaction or a blocked statement. A model's design review then showed, without any fault, that Django's hook stored the second half of a transaction that spanned two views. A local file stores both.
The hook for blocked statements visited every prepared statement before each one in Node.js and PHP, which made queries 4 to 40 times slower. And Node.js 26 replaces the trace callback for a subscriber of `sqlite.db.query`, which removed the refusal of a write beside an unfinished iterator.

## Decision

Without a fault, a hook may refuse a statement. It does not roll back, commit or edit SQLite's private state, and its cost does not grow with the number of statements.

| Hook | What it did without a fault | Now |
|---|---|---|
| Django, HikariCP, PHP's requests | Rolled back at a guessed end of a request | Deleted |
| Java's batches | Rolled back after a constraint's error | Deleted |
| `blocked_write.c` | Reset statements, and lowered two private counters | Deleted |
| Java, beside unread rows | Rolled back the first write, also for a query | The wrapper of `step` refuses only the later write, and the connector's own `BEGIN` |
| Node.js, beside an iterator | Interrupted, which rolls back both writes, also in `forEach()` | Wrappers in JavaScript refuse only the later write |
| PHP's and Java's search for a retained lock | Visited all statements after each write beside a cursor | Only after a failed commit |
| PHP's callbacks | Ran for local files too | Only with a Picket database |
| The first phase of a commit that extends the file | Visited all statements, to save a call of the engine | Visits at most 256, and then makes the call |

The cost is that a program which leaks a `BEGIN` or a blocked statement loses writes again, as on a local file.

## How Node.js refuses a write

| Option | Why not |
|---|---|
| Set the trace callback again after each subscription | Its only refusal is `sqlite3_interrupt`, which rolls back the whole implicit transaction |
| `PRAGMA query_only` around each call | It must be restored, expires every statement, and refuses a batch that starts with `BEGIN` |
| Buffer the iterator's rows, as in Python | That commits before the loop's writes. [An earlier test](bugs/bug-other-connectors-hide-failed-commits.md#failed-attempts) lost 90 of 100 rows with it |

The wrappers keep a set of started iterators for each database. It is empty unless the program calls `next()` itself on a write, so the usual cost is one lookup. Otherwise SQLite prepares the statement to tell whether it writes, and confirms the unfinished write, so an outdated entry refuses nothing.
A loop over `next()` that writes is still refused. At its first write it cannot be told from an iterator that is abandoned.

Two first attempts failed. The check's own query went through the wrappers, and recursed. And the flag for a retained lock was taken by the event of FTS5's statement within the failed commit, so it now lasts while another statement is executing.

A model's comparison with local files then found three more refusals of safe statements. A loop kept the entry of its statement's earlier iterator, and SQLite confirmed the loop's own write for it. An authorizer's denial of the check's query reached the program.
And Java refused a write with `RETURNING` beside unread rows, on the wrong assumption that a local file gives `SQLITE_BUSY` for it.

## Cost

These are times relative to a process without the extension, whose database is a local file in WAL mode. The three processes ran on one core in turns of 200 statements, and each figure is the median of 100 such ratios. The machine had a load of 200 on 32 cores.
Each cell has the range over a query, an update, an iteration and a query with its preparation, all within one transaction, and over 10 and 10,000 idle statements.

| Connector | Local file | Picket |
|---|---|---|
| `node:sqlite` on Node.js 26 | 1.03 to 1.12 | 1.00 to 1.20 |
| better-sqlite3 13 | 0.99 to 1.08 | 0.93 to 1.09 |
| PHP 8.2 | 0.95 to 1.06 | 1.05 to 1.19, and once 1.26 |

Outside a transaction, a query on Picket takes 0.4 to 0.6 times as long, because its locks need no system call. PHP's query first took 1.5 times as long, because each `fetchAll()` called `errorInfo()`. It now asks `sqlite3_errcode` first.
An update still costs 1.11 to 1.15 times as much, probably because SQLite reads the clock twice for the profile event. Caching the class of `fetchAll()` gained nothing, and was not kept.

## The classifier

It matched prefixes, so it missed the name in `ROLLBACK TRANSACTION name TO savepoint`, and took the name `today` for `TO`. It now reads tokens. `TestDifferentialStatementKinds` compares it with SQLite's authorizer on 200,000 generated texts, in three versions of SQLite.

## What still departs from the rule

- Python's `execute` runs a write with rows to its end, which commits earlier than a local file does. If a loop over those rows then rolls back, as with `INSERT OR ROLLBACK`, a local file stores nothing, and Picket keeps that write and the loop's earlier ones. Without that, the commit would be in a destructor that cannot raise. Beside a cursor that it cannot finish, it refuses a write by rolling that write back, together with that of a dropped blob, which `commit()` then reports.
- `locking_mode.c`, `counters.c` and `pager.c` change fields of the `Pager`, and `trace_hook.c` restores the application's trace callback in place. The lease and group commit depend on them.
- With `group_commit=1`, or while connections wait for a lock, the VFS visits the prepared statements once or a few times for each transaction. SQLite has no public count of the running ones.
- An addon that is loaded with `process.dlopen` has no prototypes that the extension can reach, so it has lost the refusal, and the release of a retained lock.
