// Runs the writes of better-sqlite3 around outages.
// Usage: outages.js EXTENSION_PATH URI MODULE_PATH ADDON_PATH LOADER
// The addon is loaded from a copy with another name, by the LOADER require or dlopen, as bundlers do.
"use strict";

const assert = require("node:assert");
const fs = require("node:fs");
const path = require("node:path");

const [extensionPath, uri, modulePath, addonPath, loader] = process.argv.slice(2);
const Database = require(modulePath);
const copyPath = path.resolve("bundle's é.node");
fs.copyFileSync(addonPath, copyPath);
const addon = { exports: {} };
if (loader === "dlopen") {
  process.dlopen(addon, copyPath);
}
const options = { nativeBinding: loader === "dlopen" ? addon.exports : copyPath };
new Database(":memory:", options).loadExtension(extensionPath).close();
const database = new Database(uri, options);
const insert = database.prepare("INSERT INTO item(value) VALUES (?) RETURNING id");

function readFirstRow(value) {
  const [row] = insert.iterate(value);
  return row;
}

function failInOutage(write) {
  fs.writeFileSync(process.env.OUTAGE_PATH, "");
  assert.throws(() => write("failed"), { code: /^(EIO|SQLITE_IOERR)/ }, write.toString());
  fs.unlinkSync(process.env.OUTAGE_PATH);
}

// A stream can end its iterator before the first row, and calls throw() if there is one.
const unread = insert.iterate("unread")[Symbol.iterator]();
assert.strictEqual(unread.throw, undefined);
unread.return();

// FTS5 runs statements in the commit.
database.exec(`CREATE VIRTUAL TABLE search USING fts5(value);
  CREATE TRIGGER index_item AFTER INSERT ON item BEGIN INSERT INTO search VALUES (new.value); END`);
if (loader === "require") {
  database.unsafeMode(true);
  for (const { id } of insert.iterate("deleted")) {
    database.prepare("DELETE FROM item WHERE id = ?").run(id);
  }
  database.unsafeMode(false);
}
failInOutage((value) => insert.run(value));
failInOutage((value) => insert.all(value));
for (const write of [(value) => insert.get(value), readFirstRow, database.transaction((value) => insert.get(value))]) {
  failInOutage(write);
  assert.ok(write("stored").id);
}

// This prints how many rows a write beside a suspended loop has stored at its return.
if (loader === "require") {
  const other = new Database(uri, options);
  const rows = (function* () {
    yield* database.prepare("UPDATE item SET value = 'stored' RETURNING id").iterate();
  })();
  database.unsafeMode(true);
  rows.next();
  insert.all("later");
  console.log(other.prepare("SELECT count(*) FROM item WHERE value = 'later'").pluck().get());
  database.prepare("DELETE FROM item WHERE value = 'later'").run();
  rows.return();
  other.close();
}
database.close();
