// Writes beside the iterator of another write, through each way to iterate.
// Usage: iterators.js EXTENSION_PATH MODULE URI
"use strict";

const assert = require("node:assert");
const { Readable } = require("node:stream");

const [extensionPath, moduleName, uri] = process.argv.slice(2);
const Database = require(moduleName).DatabaseSync ?? require(moduleName);
new Database(":memory:", { allowExtension: true }).loadExtension(extensionPath);
const [database, other] = [new Database(uri), new Database(uri)];
database.unsafeMode?.(true);
database.exec("PRAGMA journal_mode=WAL; CREATE TABLE job(id); CREATE TABLE done(id)");

// On Node.js 26, a subscriber replaces the trace callback of each connection.
let eventCount = 0;
require("node:diagnostics_channel").subscribe("sqlite.db.query", () => eventCount++);

const TAKE = "DELETE FROM job RETURNING id";
const INSERT = "INSERT INTO done VALUES (1)";
const insert = database.prepare(INSERT);
const store = database.createTagStore?.();

function resetTables() {
  other.exec("DELETE FROM done; DELETE FROM job; INSERT INTO job VALUES (1), (2)");
}

function expectStored(jobCount, doneCount, name) {
  const counts = other.prepare("SELECT (SELECT count(*) FROM job) AS job, (SELECT count(*) FROM done) AS done").get();
  assert.deepStrictEqual([counts.job, counts.done], [jobCount, doneCount], name);
}

function expectRefusal(write) {
  assert.throws(write, (error) => error.errcode === 9 || error.code === "SQLITE_INTERRUPT", write.toString());
}

function writeRow(row) {
  insert.run();
  expectStored(2, 0, "the end of the iterator commits");
  return row;
}

const loops = [
  (rows) => {
    for (const row of rows) writeRow(row);
  },
  async (rows) => {
    for await (const row of Readable.from(rows, { highWaterMark: 0 })) insert.run();
  },
  async (rows) => {
    for await (const row of rows) writeRow(row);
  },
  (rows) => Array.from(rows, writeRow),
];
const helperLoops = [
  (rows) => rows.forEach(writeRow),
  (rows) => rows.every(writeRow),
  (rows) => rows.some((row) => !writeRow(row)),
  (rows) => rows.find((row) => !writeRow(row)),
  (rows) => rows.reduce((_, row) => writeRow(row), null),
  (rows) => rows.map(writeRow).toArray(),
  (rows) => [...rows.filter(writeRow)],
  (rows) => rows.drop(0).take(2).flatMap((row) => [row]).forEach(writeRow),
  (rows) => {
    for (const row of rows.map((value) => value)) writeRow(row);
  },
];
const writes = [
  () => insert.run(),
  () => database.exec(`SELECT 1; ${INSERT}`),
  () => database.exec("PRAGMA user_version=1"),
  () => database.prepare(`WITH one AS (SELECT 1) ${INSERT} RETURNING id`).get(),
  () => database.prepare(TAKE).all(),
  () => [...database.prepare(`${INSERT} RETURNING id`).iterate()],
  ...(store ? [() => store.run`INSERT INTO done VALUES (${1})`] : []),
];
const iteratorFactories = [() => database.prepare(TAKE).iterate(), ...(store ? [() => store.iterate`delete FROM job RETURNING id`] : [])];

async function checkIterators(createIterator) {
  const hasHelpers = moduleName === "node:sqlite";
  for (const loop of hasHelpers ? [...loops, ...helperLoops] : loops) {
    resetTables();
    await loop(createIterator());
    expectStored(0, 2, loop.toString());
  }

  // A refusal undoes nothing, and the connection stays usable.
  resetTables();
  let rows = hasHelpers ? createIterator().map((row) => row) : createIterator();
  rows.next();
  writes.forEach(expectRefusal);
  assert.strictEqual(database.prepare("SELECT count(*) AS count FROM job").get().count, 0);
  assert.strictEqual(rows.next().value.id, 2);
  rows.return();
  insert.run();
  expectStored(0, 1, "after the refusals");

  resetTables();
  database.exec("BEGIN");
  for (rows = createIterator(); !rows.next().done; ) writeRow();
  database.exec("COMMIT");
  expectStored(0, 2, "in a transaction");

  // The statement stays active after a rollback.
  resetTables();
  database.exec("BEGIN");
  (rows = createIterator()).next();
  database.exec("ROLLBACK");
  expectRefusal(writes[0]);
  rows.return();
}

function checkOtherIterators() {
  // Neither a query nor the loop of another connection matters.
  resetTables();
  const query = database.prepare("SELECT id, 'DELETE' FROM job").iterate();
  query.next();
  insert.run();
  expectStored(2, 1, "beside a query");
  query.return();
  const loop = other.prepare("SELECT id AS returning_id FROM job").iterate()[Symbol.iterator]();
  loop.next();
  const rows = database.prepare(TAKE).iterate();
  rows.next();
  expectRefusal(writes[0]);
  rows.return();
  loop.return();

  // SQLite counts this PRAGMA as a write, although it has no write transaction.
  const modes = database.prepare("PRAGMA journal_mode").iterate();
  modes.next();
  expectRefusal(writes[0]);
  modes.return();

  // In node:sqlite, a statement that runs again ends its own iterator.
  if (moduleName === "node:sqlite") {
    resetTables();
    const take = database.prepare(TAKE);
    take.iterate().next();
    take.all();
    insert.run();
    expectStored(0, 1, "after another execution");

    resetTables();
    const update = database.prepare("UPDATE job SET id = id + 1 RETURNING id");
    update.iterate().next();
    for (const row of update.iterate()) writeRow(row);
    expectStored(2, 2, "in a loop that has ended an earlier iterator");
  }

  // The authorizer denies the queries of the extension, and none of the program.
  if (database.setAuthorizer) {
    const { SQLITE_FUNCTION, SQLITE_DENY, SQLITE_OK } = require(moduleName).constants;
    resetTables();
    database.setAuthorizer((action) => (action === SQLITE_FUNCTION ? SQLITE_DENY : SQLITE_OK));
    for (const jobs = database.prepare(TAKE).iterate(); !jobs.next().done; );
    database.setAuthorizer(null);
    expectStored(0, 0, "under an authorizer");
  }
}

(async () => {
  for (const createIterator of iteratorFactories) await checkIterators(createIterator);
  checkOtherIterators();
  if (process.versions.node.startsWith("26.")) assert.ok(eventCount > 0, "the subscriber has got no event");
})();
