-- The messages must equal PostgreSQL's, apart from OIDs, positions and times.
PREPARE read_messages(text, text) AS SELECT substr(data, 1, 1), CASE WHEN substr(data, 1, 1) IN ('R', 'I', 'U', 'D') THEN substr(data, 6) END
	FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', $1, 'binary', $2)
CREATE TABLE items (id int PRIMARY KEY, code text NOT NULL UNIQUE, price numeric(8, 2), tags text[], sold_at timestamptz, attributes jsonb, image bytea)
CREATE TABLE prices (amount numeric, currency char(4), note text, PRIMARY KEY (amount, currency))
CREATE TABLE visits (page text, count int); ALTER TABLE visits REPLICA IDENTITY FULL
CREATE TABLE unpublished (id int PRIMARY KEY)
CREATE PUBLICATION p FOR TABLE items, prices, visits
CREATE PUBLICATION inserts FOR TABLE visits WITH (publish = 'insert')
SELECT slot_name, lsn <= pg_current_wal_lsn() FROM pg_create_logical_replication_slot('s', 'pgoutput')
INSERT INTO items VALUES (1, 'a', 1.5, '{x,NULL}', '2024-01-02 03:04:05+00', '{"k": [1]}', '\x00ff'), (2, 'b', NULL, NULL, NULL, NULL, NULL)
INSERT INTO unpublished VALUES (1)
UPDATE items SET code = 'c' WHERE id = 2
DELETE FROM items WHERE id = 2
BEGIN; DELETE FROM items; ROLLBACK
EXECUTE read_messages('p', 'false')
UPDATE items SET price = 2
EXECUTE read_messages('p', 'true')
EXECUTE read_messages('p', 'true')
-- A key that does not hold the exact value
INSERT INTO prices VALUES (1.50, 'EUR', 'a')
UPDATE prices SET note = 'b'
UPDATE prices SET amount = 1.500
DELETE FROM prices
-- Old rows
INSERT INTO visits VALUES ('home', 1)
UPDATE visits SET count = 2
UPDATE visits SET count = 2
BEGIN; SAVEPOINT s; UPDATE visits SET count = 9; ROLLBACK TO s; UPDATE visits SET page = NULL; COMMIT
DELETE FROM visits
EXECUTE read_messages('p', 'false')
ALTER TABLE items REPLICA IDENTITY USING INDEX items_code_key
UPDATE items SET price = 3
UPDATE items SET code = 'd'
BEGIN; DELETE FROM items; INSERT INTO items VALUES (1, 'd'); COMMIT
-- Each commit has the catalog of its time.
ALTER TABLE items REPLICA IDENTITY DEFAULT, ADD stock int DEFAULT 7, DROP tags
UPDATE items SET price = 4
ALTER TABLE items ALTER stock TYPE text
ALTER TABLE items RENAME TO articles
UPDATE articles SET price = 5
ALTER PUBLICATION p DROP TABLE articles
UPDATE articles SET price = 6
EXECUTE read_messages('p', 'false')
TRUNCATE visits, unpublished
EXECUTE read_messages('p', 'false')
-- Filters
CREATE PUBLICATION filtered FOR TABLE articles (id, code) WHERE (id > 10), visits WHERE (count > 1)
INSERT INTO articles VALUES (5, 'e'), (11, 'f')
INSERT INTO visits VALUES ('home', 1)
UPDATE visits SET count = 2
UPDATE visits SET count = 3
UPDATE visits SET count = NULL
DELETE FROM articles
EXECUTE read_messages('filtered', 'false')
INSERT INTO visits VALUES ('cart', 0)
DELETE FROM visits
EXECUTE read_messages('filtered, "inserts"', 'false')
-- Limits, peeks and advances
INSERT INTO visits VALUES ('a', 1)
INSERT INTO visits VALUES ('b', 1)
INSERT INTO visits VALUES ('c', 1)
SELECT count(*) FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
SELECT count(*) FROM pg_logical_slot_get_binary_changes('s', NULL, 1, VARIADIC ARRAY['proto_version', '1', 'publication_names', 'p'])
SELECT count(*) FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
SELECT slot_name FROM pg_replication_slot_advance('s', pg_current_wal_lsn())
EXECUTE read_messages('p', 'false')
SELECT slot_name, plugin, slot_type, temporary, active, active_pid, wal_status, pg_current_wal_lsn() - confirmed_flush_lsn >= 0 FROM pg_replication_slots
SELECT '1/0'::pg_lsn - '0/a'::pg_lsn, pg_wal_lsn_diff('0/1', 'FFFFFFFF/FFFFFFFF'), '10/0'::pg_lsn > '9/0', '0a/0B'::pg_lsn
-- Errors
SELECT '1'::pg_lsn
SELECT pg_create_logical_replication_slot('s', 'pgoutput')
SELECT pg_create_logical_replication_slot('Upper', 'pgoutput')
SELECT * FROM pg_logical_slot_get_binary_changes('missing', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
SELECT * FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '9', 'publication_names', 'p')
SELECT * FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1')
SELECT * FROM pg_logical_slot_get_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
SELECT count(*) FROM pg_replication_slots
DROP PUBLICATION p, filtered, inserts
