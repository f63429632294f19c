// Keeps a write that has got SQLITE_BUSY, and prints the stored row count after a later write.
// Usage: blocked_write.js EXTENSION_PATH URI LOCAL_URI BLOCKED_WRITE
"use strict";

const assert = require("node:assert");
const { DatabaseSync } = require("node:sqlite");

const [extensionPath, uri, localURI, blockedWrite] = process.argv.slice(2);
new DatabaseSync(":memory:", { allowExtension: true }).loadExtension(extensionPath);
const [database, other] = [new DatabaseSync(uri), new DatabaseSync(uri)];
for (const connection of [database, other]) {
  connection.exec(`ATTACH '${localURI}' AS local; CREATE TABLE IF NOT EXISTS local.entry(value)`);
}
const statement = database.prepare(blockedWrite);
const iterator = statement.iterate();
other.exec(`BEGIN; ${blockedWrite}`);
assert.throws(() => iterator.next(), { errcode: 5 });
other.exec("ROLLBACK");
database.exec("INSERT INTO item(value) VALUES ('stored')");
console.log(other.prepare("SELECT count(*) AS count FROM item").get().count);
iterator.return();
