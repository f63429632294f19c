# An import or export checked the wrong thing

Found by a model that tested backups, and by one that followed a review's leads.

| Input | Result | Cause | Fix |
|---|---|---|---|
| A flipped bit in the schema format number | Imported with a warning, over a good database | Every `SQLITE_ERROR` was taken for a missing function | The schema is read first, and any error there is corruption |
| An empty file beside a WAL | An empty database was imported | SQLite discards such a WAL | Refused |
| `../FILE` in a directory entered through a link | `quick_check` ran on another file | `filepath.Abs` removes `..` lexically | `paths.MakeAbsolute` resolves the links before a `..` |
| A destination that is open in a container | Replaced | The text of `/proc/PID/fd/N` was compared with the path | Device and inode are compared |
| A valid FTS4 table with `compress=` | Refused as corrupt | The missing function is reported as a row | Imported with the warning for application functions |

Matching the messages for missing collations, functions, modules and tokenizers was the first plan. They differ between SQLite versions, and reading the schema needs no list.
`statx` with `AT_STATX_DONT_SYNC` keeps the search for descriptors from waiting for an unrelated network file system.

The other uses of `filepath.Abs` were checked. The paths of a configuration, of a local cluster and of an export had the same fault. A node's is only a key for its watermark.

## Cost

An export also refuses a destination that is open under another hard link.

## Tests

`check_test.go` in `sqlitefile`.
