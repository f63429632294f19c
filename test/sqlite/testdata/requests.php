<?php
// Runs the SQL of a request on a persistent connection, and prints "ok" or "failed".
// Usage: php -d sqlite3.extension_dir=DIRECTORY -S ADDRESS requests.php

(new SQLite3(':memory:'))->loadExtension('libpicket.so');
if (isset($_GET['fatal'])) {
    $database = new PDO('sqlite:file:requests?vfs=picket', null, null, [PDO::ATTR_PERSISTENT => true]);
    $database->sqliteCreateFunction('fail', fn () => trigger_error('fatal', E_USER_ERROR));
    $database->exec('INSERT INTO item(value) VALUES (fail())');
}
try {
    foreach ($_GET['sql'] as $sql) {
        (new PDO('sqlite:file:requests?vfs=picket', null, null, [PDO::ATTR_PERSISTENT => true]))->exec($sql);
    }
    // This cursor is still open at the end of the request.
    $cursor = (new PDO('sqlite:file:requests?vfs=picket', null, null, [PDO::ATTR_PERSISTENT => true]))->query('SELECT name FROM sqlite_schema');
    echo 'ok';
} catch (PDOException) {
    echo 'failed';
}
