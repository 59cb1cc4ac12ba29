CREATE TABLE "Line Items" (order_id bigint, n int, note varchar(9) DEFAULT 'it''s', price numeric(6, 2) CHECK (price > 0), PRIMARY KEY (order_id, n), UNIQUE (note))
CREATE INDEX by_price ON "Line Items" (price DESC, n NULLS FIRST) INCLUDE (note)
CREATE TABLE log (message text)
ALTER TABLE log ADD COLUMN level smallint
SELECT c.relname, c.relkind, c.relnatts, c.relchecks, c.relhasindex FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE nspname = 'public' ORDER BY 1
SELECT attname, attnum, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute WHERE attrelid = '"Line Items"'::regclass AND attnum > 0 ORDER BY attnum
SELECT attname, attnum, atttypid::regtype FROM pg_catalog.pg_attribute WHERE attrelid = 'public.log'::regclass AND attnum > 0 ORDER BY attnum
SELECT a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
	WHERE i.indrelid = '"Line Items"'::regclass AND i.indisprimary ORDER BY a.attnum
SELECT indexrelid::regclass, indisunique, indnatts, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = '"Line Items"'::regclass ORDER BY 4
SELECT conname, pg_get_constraintdef(oid), conkey FROM pg_constraint WHERE conrelid = '"Line Items"'::regclass AND contype IN ('p', 'u') ORDER BY 1
SELECT count(*) FROM pg_constraint WHERE contype = 'f'
SELECT polname FROM pg_policy
SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename ~* '^l' ORDER BY 1
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1
SELECT typname, typlen, typarray, typelem FROM pg_type WHERE oid IN (20, 1016, 2950) ORDER BY oid
SELECT 'log'::regclass, to_regclass('public.log'), to_regclass('missing'), format_type(23, NULL)
SELECT 'missing'::regclass
SELECT setting FROM pg_settings WHERE name = 'standard_conforming_strings'
SELECT state, query FROM pg_stat_activity WHERE pid = pg_backend_pid()
BEGIN; DROP TABLE log; SELECT tablename FROM pg_tables WHERE schemaname = 'public'; ROLLBACK
SELECT missing FROM pg_policy
SELECT * FROM pg_views WHERE missing(viewname)
SELECT missing FROM pg_constraint WHERE contype = 'f'
SELECT count(*), count(inhrelid) FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid WHERE relname = 'log'
SELECT pg_catalog.pg_class.relname FROM pg_catalog.pg_class WHERE oid IN ('log'::regclass, 'by_price'::regclass) ORDER BY 1
SELECT relname, oid::regclass::text, 'LOG'::regclass::text FROM pg_class WHERE oid = to_regclass('log') AND oid::regclass = 'log'::regclass
PREPARE columns(text) AS SELECT attname FROM pg_attribute WHERE attrelid = $1::regclass AND attnum > 0 ORDER BY attnum
EXECUTE columns('log'); ALTER TABLE log ADD COLUMN at date; EXECUTE columns('log')
SELECT relname, ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 1 ORDER BY attnum DESC) || ARRAY['x']
	FROM pg_class c WHERE relnamespace = 'public'::regnamespace ORDER BY 1
SELECT t.relname, i.relname FROM pg_class t LEFT JOIN pg_index ON indrelid = t.oid LEFT JOIN pg_class i ON i.oid = indexrelid
	WHERE t.relnamespace = 2200 ORDER BY 1, 2
SELECT pg_size_pretty(10239::int8), pg_size_pretty(10240::int8), pg_size_pretty(123456789012::int8), 'int4'::regtype
SELECT format_type(23, 8), format_type(16, 8), format_type(1007, 8)
SELECT to_regclass()

-- Functions without arguments.
SELECT pg_last_wal_receive_lsn(), getdatabaseencoding()::text
