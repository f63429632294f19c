// Commits while child processes exit. libuv installs its SIGCHLD handler at the first spawn.
// Usage: node children.js EXTENSION_PATH DATABASE DURATION_SECONDS
process.env.SQLITE_USE_URI = "1";
const assert = require("node:assert");
const { spawn } = require("node:child_process");
const { once } = require("node:events");
const Database = require("better-sqlite3");

const [extensionPath, name, durationSeconds] = process.argv.slice(2);
const CHILD_COUNT = 20;
const ROUND_MILLISECONDS = 100;

async function runRounds() {
    new Database(":memory:").loadExtension(extensionPath).close();
    const database = new Database(`file:${name}?vfs=picket`);
    database.exec("PRAGMA cache_size = 10; CREATE TABLE item(value)");
    for (const deadline = Date.now() + 1000 * durationSeconds; Date.now() < deadline; ) {
        const exits = Array.from({ length: CHILD_COUNT }, (_, index) =>
            once(spawn("sleep", [`${(index * ROUND_MILLISECONDS) / CHILD_COUNT / 1000}`]), "exit"),
        );
        for (const roundEnd = Date.now() + ROUND_MILLISECONDS; Date.now() < roundEnd; ) {
            database.exec("REPLACE INTO item(rowid, value) VALUES (random() % 50, randomblob(50000))");
            assert.equal(database.pragma("quick_check", { simple: true }), "ok");
        }
        assert.deepEqual(await Promise.all(exits), Array(CHILD_COUNT).fill([0, null]));
    }
    database.close();
}

runRounds();
