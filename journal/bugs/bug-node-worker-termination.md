# Node.js crashed or kept a worker that was terminated within an open

**Found by** a model that tested applications. No commit was lost, and a local file sufficed once the extension was loaded.

## How it showed

A worker thread opened a connection for each job, and the main thread called `worker.terminate()` or `process.exit()`. With better-sqlite3 12 the process aborted in 26 of 50 runs. With `node:sqlite` the worker sometimes kept writing, and the exit never returned.

## Cause

The extension runs scripts within each open. V8 delivered the termination to one of them, and the extension continued. The addon's next call of V8 then failed, or the next script cleared the termination.

## Fix

After a script has been terminated, the extension cancels that termination and requests it anew. It then reaches the program's own code, as it does without the extension. This covers every script of the extension, also those at a failed commit.

## Cost

None for a script that completes.

## Test

`TestNodeWorkerIsTerminatedWithinAnOpen` holds the script until the termination. It failed without the fix for `node:sqlite` and both versions of better-sqlite3.
