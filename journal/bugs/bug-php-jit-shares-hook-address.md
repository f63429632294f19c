# With PHP's JIT compiler, one worker's use of Picket crashed the others

**Found by** a model that tested the fix of [the same hook](bug-php-hook-reads-frame-after-call.md). Release 0.3.0 has no such hook.

## How it showed

In PHP-FPM 8.2 with `opcache.jit=tracing`, 180 of 200 requests died with `SIGSEGV` if each opened a database, and 53 of 200 if every tenth did. It needed no fault.

## Cause

The compiler copies the value of `zend_execute_internal` into machine code in shared memory. A worker that had not loaded the extension at that address jumped to it.
The tests had run the compiler in one process only, and the wrong conclusion was that compiled code never calls the hook.

## Fix

A process in which the compiler can run gets no hook. There a failed read or commit throws at once, as it already did in compiled code.

Another model broke the first attempt twice:

- It read the current settings. A pool with `php_admin_value[opcache.jit_buffer_size]=0` or `jit=disable` still compiles into the master's buffer, and 180 of 200 requests died. The extension now reads the values of the start.
- On PHP 8.5 its exception replaced PDO's own, so a program could not recognize `SQLITE_BUSY`. That version now gets no such exception.

## What remains

Both need a JIT buffer and a version before 8.5.

- Without the hook, only a failure in Picket's VFS or a rollback is visible. An error of SQL or of a temporary file ends the rows silently, as on a local file. The hook would see it, but is what crashes the workers.
- Any rollback during `fetchAll()` counts as its failure, also that of a connection which the cycle collector frees. Ignoring rollbacks within `sqlite3_exec` was considered, but would hide the failed commit of a `fetchAll()` in an SQL function.

## Cost

With the compiler, the exception has no `errorInfo` before PHP 8.5. From then on, `ERRMODE_SILENT` hides it, as on a local file. The CI installs PHP-FPM and PHP 8.5.

## Tests

`TestPHPWorkerWithoutTheExtensionRunsSharedCompiledCode` failed in all three configurations without the fix, and in the one with a pool's setting after the first attempt.
`TestCurrentPHPWithJITReportsTheCodeOfAFailedFetch` failed after the first attempt. The two `TestKnownBugPHPWithJIT` tests are expected to fail.
