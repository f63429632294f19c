# With PHP's JIT compiler, one worker's use of Picket crashed the others

**Found by** a model that tested the fix of [the same hook](bug-php-hook-reads-frame-after-call.md). Release 0.3.0 has no such hook.

## How it showed

In PHP-FPM 8.2 with `opcache.jit=tracing`, 180 of 200 requests died with `SIGSEGV` if each opened a database, and 53 of 200 if every tenth did. It needed no fault.

## Cause

The compiler copies the value of `zend_execute_internal` into machine code in shared memory. A worker that had not loaded the extension at that address jumped to it.
The tests had run the compiler in one process only, and the wrong conclusion was that compiled code never calls the hook.

## Fix

A process in which the compiler can run gets no hook. There a failed read or commit throws at once, as it already did in compiled code.

## Cost

With the compiler, the exception of `fetchAll()` never has `errorInfo`, and PHP 8.2 drops an error of SQL itself after the first row, as on a local file.

## Test

`TestPHPWorkerWithoutTheExtensionRunsSharedCompiledCode` failed in both modes of the compiler without the fix.
