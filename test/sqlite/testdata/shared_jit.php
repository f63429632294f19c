<?php
// Forks a worker that uses Picket, and then one that does not. Both run the same compiled function. It prints their wait statuses.
// Usage: php -d sqlite3.extension_dir=DIRECTORY -d opcache.jit=MODE shared_jit.php URI PAGE_PATH

[, $uri, $page_path] = $argv;
if (!opcache_get_status(false)['jit']['on']) {
    throw new Exception('the JIT compiler is off');
}
file_put_contents($page_path, <<<'PAGE'
    <?php
    function format_dates(DateTime $date): void
    {
        for ($index = 0; $index < 1000; $index++) {
            $date->format('Y') . str_pad((string) $index, 5);
        }
    }
    format_dates(new DateTime());
    PAGE);
foreach ([true, false] as $uses_picket) {
    if (pcntl_fork() === 0) {
        if ($uses_picket) {
            (new SQLite3(':memory:'))->loadExtension('libpicket.so');
            (new PDO("sqlite:$uri"))->query('SELECT 1')->fetchAll();
        }
        require $page_path;
        exit;
    }
    pcntl_wait($status);
    echo "$status\n";
}
