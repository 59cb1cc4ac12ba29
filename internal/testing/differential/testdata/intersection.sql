-- Conditions that two indexes serve. With small batches, the second index is always read.
CREATE TABLE consignments (depot text, id numeric, courier int, state text, weight int, note text, PRIMARY KEY (depot, id));
CREATE INDEX ON consignments (courier, weight DESC);
CREATE INDEX ON consignments (state);
INSERT INTO consignments SELECT 'depot-' || i % 3, i / 10.0, nullif(i % 23, 0), nullif('s' || i % 29, 's0'), i * 7 % 1009, md5(i::text) FROM generate_series(1, 4000) i;
ANALYZE consignments;
SET ordex.max_batch_rows = 50;
SELECT note FROM consignments WHERE courier = 3 AND state = 's5';
SELECT note FROM consignments WHERE courier IS NULL AND state IS NULL ORDER BY weight DESC, id LIMIT 3;
SELECT note FROM consignments WHERE courier = $1 AND state IN ($2, 's7') AND note > '4' ORDER BY weight, id LIMIT 5; -- parameters: 4|s6
SELECT note FROM consignments WHERE courier = $1 AND state = $2; -- parameters: 4|NULL
SELECT note FROM consignments WHERE courier = 3 AND (state = 's5' OR state = 's6' AND weight < 500);
SELECT note FROM consignments WHERE courier = 3 AND (state = 's5' OR weight < 50);
SELECT c, note FROM generate_series(20, 25) c LEFT JOIN consignments ON courier = c AND state = 's9';
BEGIN;
UPDATE consignments SET state = 's5' WHERE courier = 3 AND state = 's6' RETURNING note;
SELECT count(note) FROM consignments WHERE courier = 3 AND state = 's5';
DELETE FROM consignments WHERE courier = 3 AND state = 's5' RETURNING note;
COMMIT;
RESET ordex.max_batch_rows;
DROP TABLE consignments;
