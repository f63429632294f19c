// Counts requests with four worker processes. Usage: PICKET_CONFIG=DIR/client.json node cluster.js bin/libpicket.so HOST:PORT
import cluster from "node:cluster";
import http from "node:http";
import process from "node:process";
import Database from "better-sqlite3";

const WORKER_COUNT = 4;
const [extensionPath, address] = process.argv.slice(2);

process.env.SQLITE_USE_URI = "1";
new Database(":memory:").loadExtension(extensionPath).close();
const database = new Database("file:visits?vfs=picket&share=host");

if (cluster.isPrimary) {
  database.pragma("journal_mode = WAL");
  database.exec("CREATE TABLE IF NOT EXISTS visit(language TEXT)");
  for (let index = 0; index < WORKER_COUNT; index++) {
    cluster.fork();
  }
} else {
  const insertVisit = database.prepare("INSERT INTO visit VALUES ('JavaScript')");
  const [host, port] = address.split(":");
  http.createServer((_, response) => response.end(`${insertVisit.run().lastInsertRowid}`)).listen(Number(port), host);
}
