-- Counts its own runs.
-- Usage: PICKET_CONFIG=DIR/client.json sqlite3 -bail -cmd '.load bin/libpicket' < visits.sql
.log stderr
.open file:visits?vfs=picket
CREATE TABLE IF NOT EXISTS visit(language TEXT);
INSERT INTO visit VALUES ('SQL');
SELECT count(*) FROM visit;
