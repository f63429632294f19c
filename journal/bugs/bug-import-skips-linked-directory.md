# A directory import silently omitted a linked subdirectory

Found by a model that tested the operator's tools. With `--pattern '*.db'`, a subdirectory that was a symbolic link was taken for a file, whose name the pattern rejected. The command exited with 0.

The link is now an error of its own whatever the pattern is, and the other files are imported. Following it was rejected: with `current` linked to `releases/7`, each database would get two names.

Cost: none. Test: `TestImportReportsLinkedDirectoryOutsideThePattern`.
