<?php
// Runs writes and reads around outages, on the connection of docs/applications.md.
// Usage: php -d sqlite3.extension_dir=DIRECTORY outages.php URI

(new SQLite3(':memory:'))->loadExtension('libpicket.so');
$database = new PDO("sqlite:$argv[1]");

function has_jit(): bool
{
    return ini_get('opcache.enable_cli') === '1';
}

function expect_failure(int $expected_code, callable $call): void
{
    try {
        $call();
    } catch (PDOException $error) {
        if (has_jit() || ($error->getCode() === 'HY000' && $error->errorInfo[1] === $expected_code)) {
            return;
        }
        throw $error;
    }
    throw new Exception("the call has succeeded, expected result code $expected_code");
}

function fail_in_outage(callable $call, bool $fails_reads = false): void
{
    file_put_contents(getenv('OUTAGE_PATH'), $fails_reads ? 'reads' : '');
    expect_failure(10, $call);
    unlink(getenv('OUTAGE_PATH'));
}

$insert = $database->prepare('INSERT INTO item(value) VALUES (?) RETURNING id');
$insert->execute(['failed']);
fail_in_outage(fn () => $insert->fetchAll());

// The call of a Closure replaces $this in its frame, and PHP 8.1 clears the frame's function.
$insert->execute(['failed']);
fail_in_outage($insert->fetchAll(...));
if ($database->query('SELECT count(*) FROM item')->fetchAll(...)(PDO::FETCH_COLUMN) !== [0]) {
    throw new Exception('a failed insertion has stored a row');
}
$database->prepare('PRAGMA shrink_memory')->execute(...)();

class CustomStatement extends PDOStatement
{
    public function errorInfo(): array
    {
        throw new Exception('fetchAll() has called the errorInfo() of a subclass');
    }
}
$query = $database->prepare('SELECT count(*) FROM item', [PDO::ATTR_STATEMENT_CLASS => [CustomStatement::class]]);
$query->execute();
$query->fetchAll();

// PHP passes the arguments of a missing constructor to a built-in function without a name.
foreach ($database->query('SELECT 1') as $row) {
}
new stdClass($row);

touch(getenv('OUTAGE_PATH'));
try {
    $database->query("INSERT INTO item(value) VALUES ('failed') RETURNING id")->fetchColumn();
    throw new Exception('fetchColumn() has succeeded, expected PDOException');
} catch (PDOException) {
    unlink(getenv('OUTAGE_PATH'));
}

$database->exec('CREATE TABLE large AS SELECT 1 AS value UNION ALL SELECT zeroblob(20000)');
$database->exec('PRAGMA shrink_memory');
$rows = $database->query('SELECT value FROM large');
fail_in_outage(fn () => $rows->fetchAll(), true);
$rows = null;

// The second row overflows. No call of the VFS fails.
if (!has_jit()) {
    expect_failure(1, fn () => $database->query('SELECT abs(column1) FROM (VALUES (1), (-9223372036854775807 - 1))')->fetchAll());
}

// A reader blocks the commit, which leaves the statement active.
if (!has_jit() && $database->query('PRAGMA journal_mode')->fetchColumn() !== 'wal') {
    $rows = (new PDO("sqlite:$argv[1]"))->query('SELECT value FROM large');
    $database->exec('PRAGMA busy_timeout=0');
    $insert->execute(['failed']);
    expect_failure(5, fn () => $insert->fetchAll());
    try {
        $insert->closeCursor();
    } catch (PDOException) {
        // The reset repeats the commit.
    }
    $rows = null;
}

$database->beginTransaction();
$database->exec("INSERT INTO item(value) VALUES ('failed')");
fail_in_outage(fn () => $database->commit());
if ($database->inTransaction()) {
    $database->rollBack();
}
$database->beginTransaction();
for ($index = 0; $index < 3; $index++) {
    $database->query("INSERT INTO item(value) VALUES ('stored') RETURNING id")->fetchAll();
}
$database->commit();

// The commit of the first execution fails within the second call, which must store nothing.
$database->exec('PRAGMA foreign_keys=ON; CREATE TABLE child(parent REFERENCES item DEFERRABLE INITIALLY DEFERRED)');
$insert_child = $database->prepare('INSERT INTO child VALUES (?) RETURNING parent');
$insert_child->execute([-1]);
try {
    $insert_child->execute([null]);
    throw new Exception('execute() has succeeded, expected PDOException');
} catch (PDOException) {
    $insert_child->closeCursor();
}
$insert_child->execute([null]);
$insert_child->fetchAll();
if ($database->query('SELECT count(*) FROM child')->fetchColumn() !== 1) {
    throw new Exception('the failed execute() has stored a row');
}

// This prints how many rows a write beside an unfinished one has stored at its return.
$unfinished = $database->query("UPDATE item SET value = 'stored' RETURNING id");
$database->exec("INSERT INTO item(value) VALUES ('later')");
echo (new PDO("sqlite:$argv[1]"))->query("SELECT count(*) FROM item WHERE value = 'later'")->fetchColumn(), "\n";
$database->exec("DELETE FROM item WHERE value = 'later'");
$unfinished->closeCursor();
