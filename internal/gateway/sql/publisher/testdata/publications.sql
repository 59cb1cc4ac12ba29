CREATE SCHEMA sales
CREATE TABLE sales.orders (id int PRIMARY KEY, region text NOT NULL, total numeric, note text)
CREATE TABLE events (id int, body text)
CREATE VIEW event_ids AS SELECT id FROM events
CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert, TRUNCATE')
CREATE PUBLICATION everything
CREATE PUBLICATION by_schema FOR TABLES IN SCHEMA sales WITH (publish_via_partition_root, publish_generated_columns = stored)
CREATE PUBLICATION partial FOR TABLE sales.orders (total, id) WHERE (id > 5), events, events
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot, pubgencols FROM pg_publication ORDER BY 1
SELECT * FROM pg_publication_tables WHERE tablename IN ('orders', 'events') ORDER BY 1, 2, 3
SELECT prrelid::regclass::text, prattrs, pg_get_expr(prqual, prrelid) FROM pg_publication_rel ORDER BY 1
SELECT pnnspid::regnamespace FROM pg_publication_namespace
SELECT relid::regclass::text, attrs FROM pg_get_publication_tables('partial', 'by_schema') ORDER BY 1, attrs::text
SELECT (pg_get_publication_tables('by_schema')).attrs
SELECT relname, attrs FROM pg_class JOIN (SELECT (pg_get_publication_tables(VARIADIC array_agg(pubname::text))).* FROM pg_publication WHERE pubname = 'partial') p
	ON relid = oid ORDER BY 1
SELECT * FROM pg_get_publication_tables('missing')
SELECT pg_relation_is_publishable('events'), pg_relation_is_publishable('event_ids')
-- Invalid definitions
CREATE PUBLICATION p FOR TABLE missing
CREATE PUBLICATION p FOR TABLE event_ids
CREATE PUBLICATION p FOR TABLES IN SCHEMA missing
CREATE PUBLICATION p FOR TABLES IN SCHEMA pg_catalog
CREATE PUBLICATION p FOR TABLE events (missing)
CREATE PUBLICATION p FOR TABLE events (id, id)
CREATE PUBLICATION p FOR TABLE events (id), events
CREATE PUBLICATION p FOR TABLE events (id), TABLES IN SCHEMA sales
CREATE PUBLICATION p FOR TABLE events WHERE (random() > 0.5)
CREATE PUBLICATION p FOR TABLE events WHERE (id)
CREATE PUBLICATION p WITH (publish = 'select')
CREATE PUBLICATION p WITH (publish = 'insert', publish = 'update')
CREATE PUBLICATION p WITH (unknown = 1)
ALTER PUBLICATION everything ADD TABLE events
ALTER PUBLICATION partial ADD TABLE events
ALTER PUBLICATION by_schema ADD TABLES IN SCHEMA sales
ALTER PUBLICATION by_schema DROP TABLE events
ALTER PUBLICATION partial DROP TABLE events (id)
ALTER PUBLICATION missing SET TABLE events
-- Replica identities
UPDATE events SET id = 1
DELETE FROM events
ALTER TABLE events REPLICA IDENTITY FULL
DELETE FROM events
CREATE UNIQUE INDEX by_region ON sales.orders (region); CREATE UNIQUE INDEX by_note ON sales.orders (note); CREATE INDEX by_total ON sales.orders (total)
ALTER TABLE sales.orders REPLICA IDENTITY USING INDEX by_note
ALTER TABLE sales.orders REPLICA IDENTITY USING INDEX by_total
ALTER TABLE sales.orders REPLICA IDENTITY USING INDEX missing
ALTER TABLE sales.orders REPLICA IDENTITY USING INDEX by_region
ALTER TABLE sales.orders ALTER region DROP NOT NULL
SELECT relname, relreplident, pg_get_replica_identity_index(oid) FROM pg_class WHERE relname IN ('orders', 'events') ORDER BY 1
SELECT indexrelid::regclass FROM pg_index WHERE indisreplident
UPDATE sales.orders SET total = 1
INSERT INTO sales.orders VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET total = 1
INSERT INTO sales.orders VALUES (1, 'a') ON CONFLICT DO NOTHING
-- Dependencies
ALTER TABLE sales.orders ALTER id TYPE bigint
ALTER TABLE sales.orders RENAME id TO number
SELECT attnames, rowfilter FROM pg_publication_tables WHERE pubname = 'partial' ORDER BY tablename
ALTER TABLE sales.orders DROP total
ALTER TABLE sales.orders DROP total CASCADE
SELECT tablename FROM pg_publication_tables WHERE pubname = 'partial'
DROP INDEX sales.by_region
DELETE FROM sales.orders
BEGIN; ALTER PUBLICATION partial SET TABLE sales.orders; ALTER PUBLICATION partial RENAME TO renamed
SELECT tablename FROM pg_publication_tables WHERE pubname = 'renamed'
ROLLBACK
DROP VIEW event_ids; DROP TABLE events, sales.orders; DROP SCHEMA sales
SELECT (SELECT count(*) FROM pg_publication_rel), (SELECT count(*) FROM pg_publication_namespace), count(*) FROM pg_publication
-- Privileges
CREATE ROLE developer; CREATE TABLE foreign_rows (id int PRIMARY KEY)
SELECT pg_has_role('developer', 'member'), pg_has_role('developer', current_user, 'USAGE'), txid_current() = txid_current()
SET ROLE developer
CREATE PUBLICATION p
DROP PUBLICATION partial
SELECT pg_create_logical_replication_slot('denied', 'pgoutput')
SELECT pg_drop_replication_slot('denied')
SELECT * FROM pg_logical_slot_peek_binary_changes('denied', NULL, NULL)
RESET ROLE
ALTER PUBLICATION partial OWNER TO developer; ALTER ROLE developer REPLICATION; COMMENT ON PUBLICATION partial IS 'text'
SELECT rolreplication, obj_description(p.oid, 'pg_publication') FROM pg_roles r JOIN pg_publication p ON pubowner = r.oid WHERE rolname = 'developer'
SET ROLE developer
ALTER PUBLICATION partial ADD TABLE foreign_rows
ALTER PUBLICATION partial ADD TABLES IN SCHEMA public
ALTER PUBLICATION partial SET (publish = '')
SELECT pg_drop_replication_slot('missing')
RESET ROLE
DROP ROLE developer
DROP OWNED BY developer; DROP ROLE developer
DROP PUBLICATION partial
DROP PUBLICATION IF EXISTS partial, everything, by_schema
