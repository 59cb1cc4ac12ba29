CREATE TABLE tagged_posts (id int, tags varchar(9)[], levels priority[], counts int[], data jsonb, words tsvector, title text);
INSERT INTO tagged_posts SELECT n, ARRAY['t' || n % 5, 't' || n % 7], CASE WHEN n % 9 = 0 THEN '{low,urgent}'::priority[] END, ARRAY[n / 10], jsonb_build_object('k' || n % 3, ARRAY[n % 4]), to_tsvector('simple', 'w' || n) FROM generate_series(1, 200) n;
CREATE INDEX ON tagged_posts USING gin (tags, levels array_ops, counts) WITH (fastupdate = off);
CREATE INDEX CONCURRENTLY IF NOT EXISTS post_data ON tagged_posts USING GIN (data jsonb_path_ops, words);
SELECT split_part(indexdef, ' WITH', 1) FROM pg_indexes WHERE tablename = 'tagged_posts';
SELECT amname::text, opcname::text, opcdefault FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam JOIN pg_opclass o ON o.oid = indclass[0] AND opcmethod = a.oid WHERE indrelid = 'tagged_posts'::regclass;
SELECT id FROM tagged_posts WHERE tags @> ARRAY[$1, 't2']::varchar(9)[] OR levels && '{urgent}' OR words @@ 'w19:*' FOR UPDATE; -- parameters: t1
SELECT id FROM tagged_posts WHERE data @> '{"k1": [2]}' OR data ? 'k2';
SELECT id, ts_rank_cd(words, query) FROM tagged_posts, to_tsquery('simple', 'w7:* & !w70') query WHERE query @@ words;
SELECT id FROM tagged_posts a WHERE NOT EXISTS (SELECT FROM tagged_posts b WHERE b.counts @> ARRAY[a.id] AND b.tags && a.tags) AND id < 30;
ALTER TABLE tagged_posts ALTER counts TYPE numeric[], ALTER tags TYPE text[];
ALTER TABLE tagged_posts ALTER counts TYPE text;
ALTER TABLE tagged_posts ALTER data TYPE json;
ALTER TABLE tagged_posts RENAME counts TO amounts;
CREATE TABLE post_copies (LIKE tagged_posts INCLUDING INDEXES);
INSERT INTO post_copies SELECT * FROM tagged_posts WHERE amounts && '{3.0,4}' OR tags @> '{t6}';
CREATE MATERIALIZED VIEW post_snapshot AS SELECT id, tags FROM post_copies WHERE data @> '{"k0": []}';
CREATE INDEX ON post_snapshot USING gin (tags);
DELETE FROM post_copies WHERE tags @> '{t1}' RETURNING id;
REFRESH MATERIALIZED VIEW post_snapshot;
SELECT id FROM post_snapshot WHERE tags && '{t1,t2}';
ALTER TABLE tagged_posts DROP words;
SELECT split_part(split_part(indexdef, ' ON ', 2), ' WITH', 1) FROM pg_indexes WHERE tablename IN ('tagged_posts', 'post_copies');
TRUNCATE tagged_posts;
SELECT count(*) FROM tagged_posts WHERE tags @> '{t1}';
CREATE UNIQUE INDEX ON tagged_posts USING gin (tags);
CREATE INDEX ON tagged_posts USING gin (tags DESC);
CREATE INDEX ON tagged_posts USING gin (tags) INCLUDE (id);
CREATE INDEX ON tagged_posts USING gin (tags) WITH (fillfactor = 50);
CREATE INDEX ON tagged_posts USING gin (title);
CREATE INDEX ON tagged_posts USING gin (tags jsonb_path_ops);
CREATE INDEX ON tagged_posts USING gin (data array_ops);
CREATE INDEX ON tagged_posts USING gin (title gin_trgm_ops); -- unsupported
CREATE INDEX ON post_copies USING gist (words); -- unsupported
DROP TABLE tagged_posts, post_copies CASCADE;
