// Counts its own runs. Usage: PICKET_CONFIG=DIR/client.json node visits.js bin/libpicket.so
import process from "node:process";
import Database from "better-sqlite3";

// better-sqlite3 reads this when it opens its first database.
process.env.SQLITE_USE_URI = "1";

// Loading the extension once registers the VFS for the whole process.
new Database(":memory:").loadExtension(process.argv[2]).close();

const database = new Database("file:visits?vfs=picket");
database.pragma("journal_mode = WAL");
database.exec("CREATE TABLE IF NOT EXISTS visit(language TEXT)");
database.prepare("INSERT INTO visit VALUES (?)").run("JavaScript");
process.stdout.write(`${database.prepare("SELECT count(*) FROM visit").pluck().get()}\n`);
database.close();
