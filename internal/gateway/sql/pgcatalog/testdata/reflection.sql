CREATE TABLE shelf (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, a varchar(9), b numeric(7, 2), c numeric, d real, e timestamp(2), f date, g interval, UNIQUE (a, b))
CREATE TABLE book (id bigint PRIMARY KEY, x numeric CHECK (x > id), y text, FOREIGN KEY (x, y) REFERENCES shelf (b, a) ON DELETE CASCADE DEFERRABLE)
CREATE INDEX book_by_y ON book (y DESC, x NULLS FIRST)
SELECT column_name, is_nullable, data_type, character_maximum_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision,
	udt_schema, udt_name, identity_start, is_generated FROM information_schema.columns WHERE table_name = 'shelf' ORDER BY ordinal_position
SELECT constraint_name, constraint_type, is_deferrable, initially_deferred FROM information_schema.table_constraints
	WHERE table_name IN ('shelf', 'book') AND constraint_name NOT LIKE '%not_null' ORDER BY 1
SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_name = 'book' ORDER BY 1, 3
SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage
	WHERE table_name IN ('shelf', 'book') AND constraint_name NOT LIKE '%not_null' ORDER BY 1, 3
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints
SELECT indkey, indkey::text, indkey[0], indoption, 3 = ANY (indkey), generate_subscripts(indkey, 1), unnest(indkey) FROM pg_index WHERE indexrelid = 'book_by_y'::regclass
SELECT generate_subscripts(ARRAY['a', 'b'], 1), generate_subscripts(ARRAY[1], 2)
SELECT to_regtype('hstore'), to_regtype('int'), to_regtype('decimal(4, 1)[]'), to_regtype('pg_catalog.timestamptz')::oid, quote_ident('a'), quote_ident('order'), quote_ident('A"')
SELECT pg_get_serial_sequence('shelf', 'id'), pg_get_serial_sequence('public.shelf', 'a')
SELECT seqstart, seqincrement, seqmax FROM pg_sequence WHERE seqrelid = pg_get_serial_sequence('shelf', 'id')::regclass::oid
SELECT typname, typdelim, typdelim = ',', typtype = 'b'::"char", 'xy'::"char", typcategory, rngsubtype FROM pg_type t LEFT JOIN pg_range ON t.oid = rngtypid WHERE typname IN ('int4', '_text', 'uuid', 'date') ORDER BY 1
SELECT relname FROM pg_statio_all_tables WHERE relid = (current_database() || '.public.book')::regclass
SELECT array_lower(indkey::int2[], 1), (indkey::int2[])[0], (indkey::int2[])[0:0], (indkey::int2[])[:1], array_position(indkey, 2::int2), array_positions(indkey::int2[], 3::int2), generate_subscripts(indkey::int2[], 1) FROM pg_index WHERE indexrelid = 'book_by_y'::regclass
SELECT keys[subscript], keys[0], (keys[0:1])[1], array_position(keys, 2::int2), first_keys FROM (SELECT indkey::int2[] AS keys, indkey[0:0] AS first_keys, generate_subscripts(indkey::int2[], 1) AS subscript FROM pg_index WHERE indexrelid = 'book_by_y'::regclass) i ORDER BY subscript
CREATE VIEW index_keys AS SELECT indexrelid, indkey::int2[] AS keys FROM pg_index
CREATE OR REPLACE VIEW index_keys AS SELECT indexrelid, indkey::int2[] AS keys FROM pg_index
SELECT keys[0], (keys::int4[])[0], keys::text[] @> '{2}' FROM index_keys WHERE indexrelid = 'book_by_y'::regclass
SELECT keys, keys::text, keys::int4[], array_remove(keys, 2::int2), (keys || 7::int2)[0], 7::int2 || keys, keys || keys, '{7}'::int2[] || keys, array_replace(keys, 2::int2, 7::int2), keys[0:0] FROM index_keys WHERE indexrelid = 'book_by_y'::regclass
WITH RECURSIVE remaining (keys, number) AS (SELECT keys, 1 FROM index_keys WHERE indexrelid = 'book_by_y'::regclass UNION ALL SELECT array_remove(keys, number::int2), number + 1 FROM remaining WHERE number < 5) SELECT keys, keys[0] FROM remaining ORDER BY number
WITH RECURSIVE remaining (keys) AS (SELECT keys FROM index_keys WHERE indexrelid = 'book_by_y'::regclass UNION ALL SELECT keys[array_lower(keys, 1) + 1:] FROM remaining WHERE cardinality(keys) > 0) SELECT array_to_string(keys, ',') FROM remaining ORDER BY 1
DROP VIEW index_keys
COMMENT ON CONSTRAINT shelf_a_b_key ON shelf IS 'key'; COMMENT ON CONSTRAINT book_check ON book IS 'check'; COMMENT ON CONSTRAINT book_x_y_fkey ON book IS 'reference'
SELECT conname, description, classoid = 'pg_constraint'::regclass, obj_description(c.oid, 'pg_constraint') FROM pg_constraint c JOIN pg_description ON objoid = c.oid WHERE conrelid IN ('book'::regclass, 'shelf'::regclass) ORDER BY 1
SELECT obj_description('shelf_a_b_key'::regclass, 'pg_class')
COMMENT ON INDEX shelf_a_b_key IS 'index'; COMMENT ON INDEX shelf_pkey IS 'primary index'
SELECT conname, obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint WHERE conrelid = 'shelf'::regclass AND contype IN ('p', 'u') ORDER BY 1
COMMENT ON CONSTRAINT shelf_a_b_key ON shelf IS NULL
SELECT obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint WHERE conname = 'shelf_a_b_key'
CREATE INDEX book_x_y_fkey ON book (x, y); COMMENT ON CONSTRAINT book_x_y_fkey ON book IS 'not the index'
SELECT obj_description(oid, 'pg_constraint'), obj_description('book_x_y_fkey'::regclass, 'pg_class') FROM pg_constraint WHERE conname = 'book_x_y_fkey'
SET client_min_messages = warning
CREATE TABLE a_table_whose_name_is_longer_than_the_limit_of_sixty_three_bytes_for_names (id serial)
SELECT nextval(pg_get_serial_sequence('a_table_whose_name_is_longer_than_the_limit_of_sixty_three_bytes_for_names', 'id')), 'a_table_whose_name_is_longer_than_the_limit_of_sixty_three_bytes_for_names'::regclass
DROP TABLE book, shelf, a_table_whose_name_is_longer_than_the_limit_of_sixty_three_bytes_for_names
