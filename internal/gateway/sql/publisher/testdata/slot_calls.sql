CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE messages (data bytea); CREATE PUBLICATION p FOR TABLE orders; CREATE SEQUENCE calls
SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')
INSERT INTO orders VALUES (1)
INSERT INTO orders VALUES (2)
INSERT INTO orders VALUES (3)
INSERT INTO orders VALUES (4)
INSERT INTO orders VALUES (5)
-- A condition that reads no row of the function precedes it.
SELECT * FROM pg_drop_replication_slot('s') WHERE EXISTS (SELECT FROM pg_replication_slots WHERE wal_status = 'lost')
SELECT * FROM pg_drop_replication_slot('s') WHERE 'lost' IN (SELECT wal_status FROM pg_replication_slots)
SELECT * FROM orders JOIN pg_drop_replication_slot('s') ON EXISTS (SELECT FROM pg_replication_slots WHERE wal_status = 'lost')
SELECT * FROM (SELECT pg_drop_replication_slot('s')) dropped WHERE EXISTS (SELECT FROM messages)
WITH dropped AS (SELECT pg_drop_replication_slot('s')) SELECT * FROM dropped WHERE NOT EXISTS (SELECT FROM pg_replication_slots)
SELECT id FROM orders WHERE EXISTS (SELECT FROM pg_drop_replication_slot('s') WHERE EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = id::text))
SELECT * FROM pg_create_logical_replication_slot('s', 'pgoutput') WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 's')
INSERT INTO messages SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
	WHERE NOT EXISTS (SELECT FROM pg_replication_slots)
SELECT * FROM nextval('calls') WHERE NOT EXISTS (SELECT FROM pg_replication_slots)
SELECT * FROM nextval('calls') WHERE EXISTS (SELECT FROM pg_replication_slots)
-- Each call continues after the previous one of its statement.
SELECT count(DISTINCT data) FROM (SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, 1, 'proto_version', '1', 'publication_names', 'p') UNION ALL
	SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, 1, 'proto_version', '1', 'publication_names', 'p')) calls WHERE substr(data, 1, 1) = 'I'
DO $$ BEGIN FOR i IN 1..9 LOOP
	INSERT INTO messages SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, 1, 'proto_version', '1', 'publication_names', 'p');
	EXIT WHEN NOT FOUND; END LOOP; END $$
SELECT substr(data, 6) FROM messages WHERE substr(data, 1, 1) = 'I' ORDER BY 1
INSERT INTO orders VALUES (6)
DO $$ BEGIN PERFORM pg_replication_slot_advance('s', pg_current_wal_lsn());
	ASSERT NOT EXISTS (SELECT FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')); END $$
SELECT * FROM pg_drop_replication_slot('s') WHERE EXISTS (SELECT FROM pg_replication_slots)
DROP PUBLICATION p; DROP TABLE orders, messages; DROP SEQUENCE calls
