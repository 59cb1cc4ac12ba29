-- A type such as regclass stays with its value through every construct.
CREATE TABLE zebras (id int PRIMARY KEY, target int)
CREATE TABLE apes (id int PRIMARY KEY, name text UNIQUE)
CREATE VIEW indexed AS SELECT indrelid::regclass AS name, indexrelid FROM pg_index WHERE indrelid IN ('zebras'::regclass, 'apes'::regclass)
SELECT count(*) FROM indexed WHERE text(name) IN ('public.apes', 'APES')
SELECT count(*) FROM indexed WHERE name = 'public.apes'::regclass
SELECT count(*) FROM indexed WHERE name = ANY ('{public.apes,ZEBRAS}'::regclass[])
SELECT count(*) FROM indexed WHERE name IN (SELECT oid FROM pg_class WHERE relname = 'apes')
SELECT count(*) FROM indexed WHERE (name, 1) IN (('public.apes'::regclass, 1), ('zebras'::regclass, 2))
SELECT relname FROM pg_class JOIN indexed ON name = oid ORDER BY name
SELECT name FROM indexed ORDER BY 1 DESC LIMIT 2
SELECT DISTINCT name FROM indexed ORDER BY 1
SELECT DISTINCT ON (name) name, indexrelid::regclass FROM indexed ORDER BY 1, 2
SELECT name, count(*) FROM indexed GROUP BY ROLLUP (name) ORDER BY 1
SELECT name, lag(name, 1, 'APES') OVER (ORDER BY indexrelid), first_value(name) OVER (ORDER BY name) FROM indexed ORDER BY indexrelid
SELECT name, generate_series(1, 2) FROM indexed ORDER BY 1, 2
SELECT name FROM indexed UNION SELECT 'public.apes' UNION SELECT 'pg_class'::regclass ORDER BY 1
SELECT name FROM indexed EXCEPT SELECT 'public.apes'
SELECT coalesce(to_regclass('missing'), 'APES'), nullif(name, 'apes'::regclass) IS NULL, greatest(name, 'ZEBRAS'), CASE WHEN indexrelid > 0 THEN 'public.apes' ELSE name END FROM indexed ORDER BY indexrelid
SELECT array_agg(name ORDER BY name), json_agg(name ORDER BY name), string_agg(name::text, ',' ORDER BY name), max(name)::regclass, max(name)::text ~ '^[0-9]+$', mode() WITHIN GROUP (ORDER BY name) FROM indexed
SELECT concat(name, '!'), name || '?', to_jsonb(name), json_build_object('name', name), to_json(indexed)->>'name', array_to_string(ARRAY[name], ','), ARRAY[name]::text, name::varchar(2) FROM indexed ORDER BY indexrelid
SELECT name::oid = name, name::int = name::bigint, pg_table_is_visible(name), has_table_privilege(name, 'SELECT') FROM indexed
VALUES ('public.apes'::regclass, 'int4'::regtype), ('ZEBRAS', 'bool'), (NULL, NULL), ('-', 0)
SELECT unnest('{public.apes,ZEBRAS}'::regclass[]), ARRAY['int4', 'bool']::regtype[], ARRAY[23::oid]::regtype[]
WITH RECURSIVE names (name, depth) AS (SELECT 'apes'::regclass, 1 UNION ALL SELECT 'ZEBRAS', depth + 1 FROM names WHERE depth < 2) TABLE names
SELECT set_config('TimeZone', 'UTC', true), (SELECT 'apes'::regclass), ARRAY(SELECT name FROM indexed ORDER BY 1)
INSERT INTO apes SELECT 1, 'public.zebras'::regclass RETURNING name, name::regclass
INSERT INTO zebras VALUES (1, 'apes'::regclass) ON CONFLICT DO NOTHING RETURNING target::regclass
UPDATE zebras SET id = 2 WHERE target::regclass::text = 'apes' AND target = 'apes'::regclass RETURNING target::regclass
SELECT count(*) FROM indexed i JOIN apes ON apes.id = 1 AND apes.name >= i.name::text JOIN zebras ON target = i.name
SELECT target::regclass FROM zebras FOR UPDATE
COPY (SELECT name FROM indexed ORDER BY 1) TO STDOUT
DECLARE names CURSOR WITH HOLD FOR SELECT name FROM indexed ORDER BY 1
FETCH ALL names; CLOSE names
BEGIN; DECLARE names CURSOR FOR SELECT name FROM indexed ORDER BY 1; FETCH names
FETCH ALL names; COMMIT
PREPARE find_name AS SELECT $1::regclass; EXECUTE find_name('public.apes')
CREATE SCHEMA zoo; CREATE TABLE zoo.apes (id int); CREATE VIEW named AS SELECT coalesce(to_regclass('missing'), 'apes') AS name
SET search_path = zoo
SELECT name, coalesce(to_regclass('missing'), 'apes') FROM public.named WHERE name <> coalesce(to_regclass('missing'), 'apes') GROUP BY 1, 2
RESET search_path
DROP VIEW indexed, named; DROP TABLE zebras, apes, zoo.apes; DROP SCHEMA zoo
