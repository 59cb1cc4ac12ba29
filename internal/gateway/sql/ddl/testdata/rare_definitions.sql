-- The sequence of a serial column can have a type of its own.
CREATE TABLE vouchers (id serial PRIMARY KEY, note text); INSERT INTO vouchers (note) VALUES ('a')
ALTER SEQUENCE vouchers_id_seq AS bigint
SELECT data_type FROM information_schema.sequences WHERE sequence_name = 'vouchers_id_seq'
INSERT INTO vouchers (note) VALUES ('b')
SELECT setval(pg_get_serial_sequence('vouchers', 'id'), 3000000000)
INSERT INTO vouchers (note) VALUES ('c')
ALTER TABLE vouchers ALTER id TYPE bigint
INSERT INTO vouchers (note) VALUES ('d')
SELECT note, id > 3000000000 FROM vouchers ORDER BY id
BEGIN; CREATE TABLE stamps (id serial); ALTER SEQUENCE stamps_id_seq AS smallint; COMMIT
SELECT setval('stamps_id_seq', 40000)
-- A child needs an implicit cast to the type of its parent.
CREATE TABLE amounts (amount numeric REFERENCES vouchers)
DROP TABLE vouchers, stamps
SELECT to_regclass('vouchers_id_seq')
-- Collations conflict only within one field of a row, and not with the order of an aggregate.
SELECT ('a' COLLATE "C", 'b' COLLATE "default") = ('a', 'b'), ('a' COLLATE "C", 'b') IN (('a', 'b' COLLATE "POSIX")), ('a' COLLATE "C", 'b' COLLATE "POSIX") IS NULL
SELECT ('a' COLLATE "C", 1) = ('a' COLLATE "POSIX", 1)
SELECT ('a' COLLATE "C", 1) IS DISTINCT FROM ('a' COLLATE "POSIX", 1)
SELECT string_agg(v COLLATE "C", '' ORDER BY v COLLATE "POSIX") FROM (VALUES ('b'), ('a')) t (v)
-- The sequence of an identity column can have another type, until the column's type changes.
CREATE TABLE coupons (id int GENERATED ALWAYS AS IDENTITY, note text)
ALTER SEQUENCE coupons_id_seq AS bigint
SELECT seqtypid::regtype, seqmax FROM pg_sequence WHERE seqrelid = 'coupons_id_seq'::regclass
INSERT INTO coupons (note) VALUES ('a')
SELECT setval('coupons_id_seq', 3000000000)
ALTER TABLE coupons ALTER id TYPE bigint
INSERT INTO coupons (note) VALUES ('c')
SELECT note, id > 3000000000 FROM coupons ORDER BY id
ALTER SEQUENCE coupons_id_seq AS smallint RESTART 32767
INSERT INTO coupons (note) VALUES ('d') RETURNING id
INSERT INTO coupons (note) VALUES ('e')
ALTER TABLE coupons ALTER id TYPE bigint
SELECT seqtypid::regtype, seqmax FROM pg_sequence WHERE seqrelid = 'coupons_id_seq'::regclass
DROP TABLE coupons
-- A default can name a sequence of its own table, also one that hides a sequence later in the search path.
CREATE TABLE tokens (early int DEFAULT nextval('tokens_id_seq'), id serial PRIMARY KEY, copy bigint DEFAULT currval('tokens_id_seq'))
INSERT INTO tokens DEFAULT VALUES RETURNING *
CREATE SCHEMA wallet; SET search_path = wallet, public
CREATE TABLE tokens (id int GENERATED ALWAYS AS IDENTITY (START 50), copy bigint DEFAULT currval('tokens_id_seq'))
INSERT INTO tokens DEFAULT VALUES RETURNING *
DROP TABLE public.tokens, wallet.tokens; DROP SCHEMA wallet; RESET search_path
CREATE TABLE tokens (id serial, other int DEFAULT nextval('tokens_other_seq'))
CREATE TABLE tokens (id serial, other int DEFAULT nextval('tokens_id_seq') DEFAULT 1)
CREATE TABLE tokens (id serial, other date DEFAULT nextval('tokens_id_seq'))
SELECT to_regclass('tokens')
-- A default with labels of an enum outlives a change of the column to text.
CREATE TYPE phase AS ENUM ('open', 'it''s done')
CREATE TABLE tasks (a phase[] DEFAULT ARRAY['open']::phase[], b phase[] DEFAULT ARRAY['it''s done'::public.phase, NULL], c phase[] DEFAULT ARRAY[]::phase[], d phase DEFAULT 'open'::text::phase, e phase DEFAULT 'open')
ALTER TABLE tasks ALTER a TYPE text[], ALTER b TYPE varchar(20)[], ALTER c TYPE text[], ALTER d TYPE text, ALTER e TYPE text
INSERT INTO tasks DEFAULT VALUES RETURNING *
DROP TABLE tasks; DROP TYPE phase
