# The hook for PHP's `fetchAll()` crashed plain programs

**Found by** a model that tested connectors, and the third case by its fixer. Release 0.3.0 has no such hook.

## How it showed

None of these needs a fault.

- `$statement->fetchAll(...)`, a Closure, was a fatal error on PHP 8.2 and 8.5.
- On PHP 8.1.13, a Closure of any built-in function crashed if it was the first call after a statement had ended.
- So did `new` with an argument for a class without a constructor, on all three versions.
- Each `fetchAll()` called the `errorInfo()` of a subclass, and could throw for what that returned.

## Cause

The hook examined the frame after the call. By then PHP's handler of Closures has replaced the frame's object, or in 8.1 has cleared its function and perhaps freed the statement.
For a missing constructor PHP calls `zend_pass_function`, for which `get_active_function_name` returns an invalid pointer.

## Fix

The hook examines a frame only before its call, and holds a reference to the statement. It asks for the class before the function's name, and calls the `errorInfo()` of `PDOStatement` itself.

The first attempt only read the object earlier, which left PHP 8.1. The second moved the whole check before the call. That made the crash of `new` independent of any statement, and so led to that case.

## Cost

Each call of a built-in function compares one class name. That was not measured. The CI installs PHP 8.1.13.

## Test

`TestRecipesStoreOnlyReportedCommits`, with `outages.php`. It failed on PHP 8.1 and 8.2 without the fix, and for `new` with the second attempt.
