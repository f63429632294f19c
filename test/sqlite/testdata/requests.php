<?php
// Runs the SQL of a request on a persistent connection, and prints "ok" or "failed".
// Usage: php -d sqlite3.extension_dir=DIRECTORY -S ADDRESS requests.php

(new SQLite3(':memory:'))->loadExtension('libpicket.so');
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
