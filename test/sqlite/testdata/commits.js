// Commits through a method of a better-sqlite3 statement, and prints the code of the refused commit.
// Usage: commits.js MODULE_PATH EXTENSION_PATH SUFFIX METHOD
// Commits to the database "refused" + SUFFIX fail, and those to "accepted" + SUFFIX succeed.
"use strict";

const assert = require("node:assert");

const [modulePath, extensionPath, suffix, method] = process.argv.slice(2);
const Database = require(modulePath);
const oldDatabase = new Database(":memory:");
new Database(":memory:").loadExtension(extensionPath).close();

function insertRow(name) {
  const database = new Database(`file:${name}${suffix}?vfs=picket`);
  try {
    const result = database.prepare("INSERT INTO item(value) VALUES ('new') RETURNING id")[method]();
    if (method !== "iterate") {
      return result;
    }
    const [firstRow] = result;
    return firstRow;
  } finally {
    database.close();
  }
}

assert.ok(insertRow("accepted"));

oldDatabase.exec(`ATTACH 'file:refused${suffix}?vfs=picket' AS refused`);
assert.throws(() => oldDatabase.prepare("INSERT INTO item(value) VALUES ('new') RETURNING id").get(), { code: "EIO" });
oldDatabase.close();

try {
  insertRow("refused");
  console.log("success");
} catch (error) {
  console.log(error.code);
}
