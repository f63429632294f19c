// Commits through each method of node:sqlite, and prints its name with the code of the refused commit.
// Usage: builtin_commits.js EXTENSION_PATH
// Commits to the database "refused" fail, and those to "accepted" succeed.
"use strict";

const assert = require("node:assert");
const { DatabaseSync, StatementSync } = require("node:sqlite");

const INSERT = "INSERT INTO item(value) VALUES ('new') RETURNING id";
const writers = {
  get: (database) => database.prepare(INSERT).get(),
  all: (database) => database.prepare(INSERT).all(),
  run: (database) => database.prepare(INSERT).run(),
  iterate: (database) => database.prepare(INSERT).iterate().toArray(),
  return: (database) => {
    const [firstRow] = database.prepare(INSERT).iterate();
    return firstRow;
  },
  close: (database) => {
    const iterator = database.prepare(INSERT).iterate();
    iterator.next();
    database.close();
    return iterator;
  },
  dispose: (database) => {
    startWrite(database.prepare(INSERT));
    database[Symbol.dispose]();
    database[Symbol.dispose](); // It ignores a closed database.
    return true;
  },
  returnAfterBusy: (database) => {
    const iterator = startWrite(database.prepare(INSERT));
    assert.throws(() => database.exec("SAVEPOINT batch"), { errcode: 5 });
    return iterator.return();
  },
  loop: (database) => writeInLoop(database, () => false),
  loopWithBreak: (database) => writeInLoop(database, () => true),
};
const iterators = [];

function startWrite(statement) {
  const iterator = statement.iterate();
  iterator.next();
  iterators.push(iterator);
  return iterator;
}

function writeInLoop(database, shouldBreak) {
  for (const row of database.prepare(INSERT).iterate()) {
    database.prepare("UPDATE item SET value = 'updated' WHERE id = ?").run(row.id);
    if (shouldBreak()) break;
  }
  return true;
}

// Node.js 22 and 24 lack these methods.
for (const [name, key] of Object.entries({ statementClose: "close", statementDispose: Symbol.dispose })) {
  if (StatementSync.prototype[key]) {
    writers[name] = (database) => {
      const statement = database.prepare(INSERT);
      startWrite(statement);
      statement[key]();
      return true;
    };
  }
}

function writeOnce(name, method) {
  const database = new DatabaseSync(`file:${name}?vfs=picket`);
  try {
    assert.ok(writers[method](database));
    return 0;
  } catch (error) {
    return error.errcode === undefined ? error.code : error.errcode & 0xff;
  } finally {
    try {
      database.close();
    } catch {
      // The method has closed the database, or has left its commit to this call.
    }
  }
}

new DatabaseSync(":memory:", { allowExtension: true }).loadExtension(process.argv[2]);
for (const method of Object.keys(writers)) {
  assert.strictEqual(writeOnce("accepted", method), 0, method);
  console.log(method, writeOnce("refused", method));
}

const database = new DatabaseSync("file:accepted?vfs=picket");
assert.strictEqual(database.prepare("SELECT count(*) AS count FROM item WHERE value = 'updated'").get().count, 2);
// FTS5 runs statements in the commit.
database.exec(`CREATE VIRTUAL TABLE search USING fts5(value);
  CREATE TRIGGER index_item AFTER INSERT ON item BEGIN INSERT INTO search VALUES (new.value); END`);
for (const method of Object.keys(writers)) {
  assert.strictEqual(writeOnce("accepted", method), 0, `${method} with FTS5`);
}
database.close();
