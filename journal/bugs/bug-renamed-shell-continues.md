# A renamed shell continued after a failed `.open`

A model that reviewed the design copied the shell to `sqlite3-3.40`. After a failed `.open`, the copy wrote to a temporary database and exited with 0.
Conversely, any program named `sqlite3` could not open an in-memory database after a failed open.

## Cause

The extension enabled all of its checks for the shell by the program's file name.

## Fix

The shell defines the SQL function `shell_add_schema` on each of its connections, as versions 3.32.3, 3.40.1 and 3.53.4 do. Each load looks for it in `PRAGMA function_list` of the loading connection.
A `.progress --limit` or a low `.limit` fails that query, and the first version then continued after a failed `.open`. The second let the file name decide then, which missed a renamed shell with such a limit.
Now a failed query is followed by a call of the function. Only a host whose query fails, as under an authorizer, gets that error in its log.

Rejected without a build:

| Option | Fault |
|---|---|
| An exported symbol | The shell's own functions are static |
| A search of the executable for one of the shell's messages | It reads all of a large host, and matches any program that contains the text |
| Preparing a call of the function | Every other host would get an error in its SQLite log |

## Cost

The loading connection's trace callback and authorizer see that PRAGMA. A shell that is built with `SQLITE_OMIT_INTROSPECTION_PRAGMAS` is not recognized.

## Tests

`TestRenamedShellStoresNothingAfterAFailedOpen` and `TestProgramWithTheShellsNameContinuesAfterAFailedOpen` fail without the fix.
