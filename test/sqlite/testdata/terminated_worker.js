// Terminates a worker thread within an open, and prints whether that worker has continued.
// Usage: terminated_worker.js EXTENSION_PATH MODULE
// MODULE is node:sqlite, or the path of better-sqlite3.
"use strict";

const { Worker, isMainThread, parentPort, workerData } = require("node:worker_threads");

const [extensionPath, moduleName] = process.argv.slice(2);

if (isMainThread) {
  const hasContinued = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(__filename, { argv: process.argv.slice(2), workerData: hasContinued });
  worker.once("message", async () => {
    await worker.terminate();
    console.log(hasContinued[0] ? "continued" : "terminated");
  });
} else {
  const connector = require(moduleName);
  const Database = connector.DatabaseSync ?? connector;
  new Database(":memory:", { allowExtension: true }).loadExtension(extensionPath);
  // The extension calls this function within each open.
  const { getBuiltinModule } = process;
  process.getBuiltinModule = () => {
    process.getBuiltinModule = getBuiltinModule;
    parentPort.postMessage("opening");
    for (;;);
  };
  new Database(":memory:");
  (() => Atomics.store(workerData, 0, 1))(); // V8 checks for a termination at each call.
}
