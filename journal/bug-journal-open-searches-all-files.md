# Each open of a journal searched all open files

In release 0.2.1, `fleet run server` fell from 61,000 to 41,000 commits/s, and 1,500 threads made 8,500. A model that compared the releases found that skipping one search restored the rate.

## Cause

[The check of a journal's name](bug-copied-journal-name-crashes.md) walked the list of the process's open files under one mutex, and the default journal mode opens a journal in each transaction.
Its cost had not been measured. Four other calls searched a list under that mutex: the write, the existence check and the deletion of a super-journal, the last also for any journal with `synchronous=EXTRA`,
and the commit of a local file in WAL mode beside a Picket database.

## Fix

`file_index.c` is one hash table for all five, with a mutex for each of its 8,191 buckets. The entries are part of each file, so no update allocates or fails.

Rejected without a build:

| Option | Fault |
|---|---|
| A thread-local pointer to the file that was locked last | A transaction can lock several files before it opens a journal, and can move to another thread between its statements |
| Checking the bytes before the name | For a copied name they can be unmapped, which is the crash that the check prevents |
| A table without locks, like that of `local_guard.c` | An insertion can fail without memory. The guard of a local file also reads the pager of a file that another thread may be closing |
| A read-write lock around one table | Each commit would write to the same cache line |

## Cost

The table has 384 KiB, which a forked child clears. A lookup reads one other file for each 8,191 that are open.

## Tests

`TestCommitDoesNotAccessIdleFiles` protects the memory of 100 idle files, and counts those that two commits touch. Without the fix it counts 100.
