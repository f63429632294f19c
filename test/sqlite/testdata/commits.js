// Commits through each method of better-sqlite3, also those that ignore the result.
// Usage: commits.js MODULE_PATH EXTENSION_PATH SUFFIX
// Commits to the database "refused" + SUFFIX fail, and those to "accepted" + SUFFIX succeed.
"use strict";

const assert = require("node:assert");

const [modulePath, extensionPath, suffix] = process.argv.slice(2);
const Database = require(modulePath);
new Database(":memory:").loadExtension(extensionPath).close();

const writes = [
  (statement) => statement.get(),
  (statement) => statement.all(),
  (statement) => statement.run(),
  (statement) => {
    const [firstRow] = statement.iterate();
    return firstRow;
  },
];
for (const write of writes) {
  const writeTo = (name) => {
    const database = new Database(`file:${name}${suffix}?vfs=picket`);
    try {
      return write(database.prepare("INSERT INTO item(value) VALUES ('new') RETURNING id"));
    } finally {
      database.close();
    }
  };
  assert.ok(writeTo("accepted"));
  assert.throws(() => writeTo("refused"), { code: /^(EIO|SQLITE_IOERR)/ }, String(write));
}
