// Keeps a write that has got SQLITE_BUSY beside a cursor, and prints the row count of the next query.
// Usage: blocked_cursor.js EXTENSION_PATH URI WRITE
"use strict";

const assert = require("node:assert");
const { DatabaseSync } = require("node:sqlite");

const [extensionPath, uri, write] = process.argv.slice(2);
new DatabaseSync(":memory:", { allowExtension: true }).loadExtension(extensionPath);
const database = new DatabaseSync(uri);
const [query, statement] = [database.prepare("SELECT name FROM sqlite_schema"), database.prepare(write)];
const [cursor, blocked] = [query.iterate(), statement.iterate()];
cursor.next();
new DatabaseSync(uri).exec(write);
assert.throws(() => blocked.next(), { errcode: 517 });
assert.deepStrictEqual([...cursor], []);
console.log(database.prepare("SELECT count(*) AS count FROM item").get().count);
