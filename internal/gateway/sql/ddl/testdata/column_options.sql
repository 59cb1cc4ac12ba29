CREATE TABLE memos (id serial PRIMARY KEY, body text COLLATE "C", title text, retention interval DEFAULT '1 day') WITH (autovacuum_vacuum_scale_factor = 0.01, toast.autovacuum_enabled = off)
SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'memos'::regclass AND collname <> 'default'
BEGIN; SET LOCAL IntervalStyle = iso_8601; SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'memos'::regclass AND adnum = 4; COMMIT
SELECT column_default FROM information_schema.columns WHERE table_name = 'memos' AND column_name = 'retention'
INSERT INTO memos DEFAULT VALUES RETURNING id
ALTER TABLE memos ALTER id TYPE numeric
INSERT INTO memos DEFAULT VALUES RETURNING id > 1
SELECT pg_get_serial_sequence('memos', 'id'), count(*) FROM memos
DROP TABLE memos
CREATE SEQUENCE memo_numbers AS integer MINVALUE -2147483648 MAXVALUE 2147483647 START 1
ALTER SEQUENCE memo_numbers AS bigint
SELECT seqmin, seqmax FROM pg_sequence WHERE seqrelid = 'memo_numbers'::regclass
ALTER SEQUENCE memo_numbers MINVALUE 1 AS smallint
SELECT seqmin, seqmax FROM pg_sequence WHERE seqrelid = 'memo_numbers'::regclass
ALTER SEQUENCE memo_numbers MAXVALUE 32767 AS integer
SELECT seqmin, seqmax FROM pg_sequence WHERE seqrelid = 'memo_numbers'::regclass
DROP SEQUENCE memo_numbers
SELECT 'now()'::timestamptz = now()
SHOW max_index_keys
