<?php
// Keeps a write that has got SQLITE_BUSY beside a cursor, and prints the row count of the next query.
// Usage: php -d sqlite3.extension_dir=DIRECTORY blocked_cursor.php URI WRITE

[, $uri, $write] = $argv;
(new SQLite3(':memory:'))->loadExtension('libpicket.so');
$database = new PDO("sqlite:$uri");
$cursor = $database->query('SELECT name FROM sqlite_schema');
(new PDO("sqlite:$uri"))->exec($write);
$statement = $database->prepare($write);
try {
    $statement->execute();
    throw new Exception('execute() has succeeded, expected SQLITE_BUSY');
} catch (PDOException) {
    $cursor->closeCursor();
}
echo $database->query('SELECT count(*) FROM item')->fetchColumn();
