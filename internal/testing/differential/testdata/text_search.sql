SET default_text_search_config = 'English';
SHOW default_text_search_config;
CREATE TABLE articles (id int PRIMARY KEY, sku varchar(40), title text, language text DEFAULT 'english', words tsvector DEFAULT '', alert tsquery DEFAULT 'a & !b' CHECK (numnode(alert) < 9));
INSERT INTO articles (id, sku, title) VALUES (1, 'L2201308', 'Laptop 13" with <b>8GB</b> of RAM &amp; a fast SSD'), (2, 'RS-40/blue', 'Running shoes for runners, added 2024-01-05'), (3, 'x_1', 'The anti-slip shoe: see shop.example.com/shoes?size=9.5 or mail help@example.com'), (4, NULL, NULL), (5, '', 'the of');
UPDATE articles SET words = setweight(to_tsvector(language::regconfig, coalesce(sku, '')), 'A') || setweight(to_tsvector('english'::regconfig, coalesce(title, '')), 'B') RETURNING *;
-- The forms of Vendure, Django and pg_search.
SELECT id, ts_rank_cd(to_tsvector(min(sku)), to_tsquery($1)) * 10 + ts_rank_cd(to_tsvector(min(title)), to_tsquery($1)) * 1.5 AS score FROM articles WHERE to_tsvector(sku) @@ to_tsquery($1) OR to_tsvector(title) @@ to_tsquery($1) GROUP BY id ORDER BY score DESC, id; -- parameters: 'sho':* & 'the':*
SELECT id, ts_rank($1::float4[], words, websearch_to_tsquery($2::regconfig, $3), $4) FROM articles WHERE words @@ (plainto_tsquery($2::regconfig, $3) || !!(phraseto_tsquery('fast ssd'))); -- parameters: {0.2,0.4,0.6,0.8}|english|shoe -slip|2
SELECT id, ts_rank(to_tsvector('simple', coalesce(title::text, '')), to_tsquery('simple', ''' ' || 'shoe' || ' ''' || ':*'), 0) FROM articles WHERE to_tsvector('simple', coalesce(title::text, '')) @@ (to_tsquery('simple', ''' ' || 'shoe' || ' ''' || ':*') && to_tsquery('simple', 'for'));
SELECT id, title @@ 'runs', title @@ 'run'::tsquery, words @@ 'shoe', 'shoe' @@ words, words || 'z:1', alert || 'c', title || words FROM articles;
SELECT words, count(*) FROM articles GROUP BY words ORDER BY words DESC;
SELECT DISTINCT alert, ARRAY[alert], ARRAY[strip(words)], to_jsonb(words), words::text::tsvector = words FROM articles;
CREATE INDEX ON articles (words);
CREATE INDEX ON articles (length(to_tsvector('pg_catalog.english', title))) WHERE words @@ 'shoe';
SELECT id FROM articles WHERE words > '' AND alert = 'a:* & !b';
SELECT id FROM articles WHERE length(to_tsvector('english', title)) > 7 AND words @@ 'shoe';
CREATE VIEW article_words AS SELECT id, to_tsvector(title) AS words, 'simple'::regconfig FROM articles;
BEGIN;
SAVEPOINT earlier;
SET LOCAL default_text_search_config = 'pg_catalog.simple';
SELECT * FROM article_words;
ROLLBACK TO earlier;
SELECT * FROM article_words;
COMMIT;
SELECT column_name::text, data_type::text FROM information_schema.columns WHERE table_name = 'articles';
SELECT md5(to_tsvector(repeat('red shoes, blue ', 20000) || 'last')::text), to_tsvector('a ' || repeat('x', 2047) || ' b'), length(to_tsvector(repeat('x', 1000) || 'ing')::text);
SELECT to_tsvector(string_agg(md5(n::text), ' ')) FROM generate_series(1, 40000) n;
SELECT repeat('x', 2047)::tsvector;
SELECT repeat('x', 2047)::tsquery;
SELECT 'a <16385> b'::tsquery;
SELECT to_tsvector('klingon', 'a');
SELECT ts_rank('{1,1,1}', words, alert) FROM articles;
SELECT ts_rank('{1,1,1,NULL}', words, alert) FROM articles;
SELECT ts_rank_cd('{1,1,1,2}', words, alert) FROM articles;
SELECT max(words) FROM articles;
CREATE INDEX ON articles (to_tsvector(title));
CREATE INDEX ON articles (to_tsvector(language::regconfig, title));
SELECT to_tsvector('german', 'a'); -- unsupported
SELECT to_tsvector('{}'::jsonb); -- unsupported
SELECT ts_headline('a', 'a'::tsquery); -- unsupported
SELECT alert @> alert FROM articles; -- unsupported
SELECT '{}'::jsonb @@ '$.a == 1'; -- unsupported
SELECT * FROM unnest('a'::tsvector); -- unsupported
SELECT 'english'::regconfig::oid; -- unsupported
ALTER TABLE articles ADD configuration regconfig; -- unsupported
DROP TABLE articles CASCADE;
