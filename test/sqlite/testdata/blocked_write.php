<?php
// Keeps a write that has got SQLITE_BUSY, and prints the stored row count after a later write.
// Usage: php -d sqlite3.extension_dir=DIRECTORY blocked_write.php URI LOCAL_URI BLOCKED_WRITE

[, $uri, $local_uri, $blocked_write] = $argv;
(new SQLite3(':memory:'))->loadExtension('libpicket.so');
[$database, $other] = [new PDO("sqlite:$uri"), new PDO("sqlite:$uri")];
foreach ([$database, $other] as $connection) {
    $connection->exec("PRAGMA busy_timeout=0; ATTACH '$local_uri' AS local; CREATE TABLE IF NOT EXISTS local.entry(value)");
}
$statement = $database->prepare($blocked_write);
$other->exec("BEGIN; $blocked_write");
try {
    $statement->execute();
    throw new Exception('execute() has succeeded, expected SQLITE_BUSY');
} catch (PDOException) {
    $other->exec('ROLLBACK');
}
$database->exec("INSERT INTO item(value) VALUES ('stored')");
echo $other->query('SELECT count(*) FROM item')->fetchColumn();
