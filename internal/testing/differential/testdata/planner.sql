-- Long lists of literals, which share one plan whatever their length and types.
CREATE TABLE samples (id serial PRIMARY KEY, amount numeric(6, 2), label varchar(3), is_valid bool, ratio real, taken_on date, rank smallint);
CREATE INDEX ON samples (rank, taken_on);
INSERT INTO samples (amount, label, is_valid, ratio, taken_on, rank) VALUES (1, 'a', true, 0.1, '2026-01-01', 1), (-2.345, 5, 'no', 16777217, NULL, 1.5), ('3', 'ab  ', FALSE, '1e3', 'epoch', '2'), (NULL, NULL, null, -0.0, '2026-01-03', -1), (4, 1.5, 't', 1e-3, '2026-01-04', 1), (5, '', true, 2, '2026-01-05', 2), (6, 'i''m', true, 3, '2026-01-06', 3), (7, '),(', true, 4, '2026-01-07', NULL) RETURNING *;
INSERT INTO samples (amount) VALUES (1), (2), (3), (4), (5), (6), (7), (true);
INSERT INTO samples (amount) VALUES (1), (2), (3), (4), (5), (6), (7), ('x');
INSERT INTO samples (amount) VALUES (1), (2), (3), (4), (5), (6), (7), (3000000000);
INSERT INTO samples (label) VALUES (1), (2), (3), (4), (5), (6), (7), ('long');
INSERT INTO samples (label) VALUES (1), (2), (3), (4), (5), (6), (7), (8, 9);
INSERT INTO samples (id, rank) VALUES (1, 9), (2, 9), (20, 1), (21, 1), (22, 2), (23, 2), (24, 3), (25, 3) ON CONFLICT (id) DO UPDATE SET amount = excluded.rank;
SELECT * FROM samples WHERE id IN (1, 2, 2, -3, 3000000000, 20, 21, 99) ORDER BY id;
SELECT id FROM samples WHERE rank NOT IN (1, 2, 40000, 4, 5, 6, 7, 8, 9) ORDER BY id;
SELECT id FROM samples WHERE amount IN (1, 2, 3, 4, 5, 6, 7, 8) ORDER BY id;
SELECT id FROM samples WHERE ratio IN (1, 2, 3, 4, 5, 6, 7, 16777217) ORDER BY id;
SELECT id FROM samples WHERE ratio IN ('0.1', '2', '3', '4', '5', '6', '7', '8') ORDER BY id;
SELECT id FROM samples WHERE label IN ('a', 'too long', 'ab ', '', 'i''m', '),(', 'x', 'y') ORDER BY id;
SELECT id FROM samples WHERE rank IN ('1', '2', '3', '4', '5', '6', '7', '40000');
SELECT id FROM samples WHERE label IN (1, 2, 3, 4, 5, 6, 7, 8);

-- Rewrites that random queries rarely reach.
CREATE TABLE follows (follower int, followee int, PRIMARY KEY (follower, followee));
CREATE INDEX ON follows (followee);
CREATE TABLE posts (id int PRIMARY KEY, author int, editor int, posted_at int NOT NULL, score int);
CREATE INDEX ON posts (author, posted_at);
CREATE INDEX ON posts (editor);
INSERT INTO follows SELECT i % 7, i % 11 FROM generate_series(1, 40) i;
INSERT INTO posts SELECT i, nullif(i % 13, 0), nullif(i % 5, 0), i * 37 % 211, nullif(i % 4, 0) FROM generate_series(1, 200) i;
SELECT p.* FROM follows f JOIN posts p ON p.author = f.followee WHERE f.follower = 3 ORDER BY p.posted_at DESC LIMIT 5;
SELECT p.* FROM follows f JOIN posts p ON p.author = f.followee WHERE f.follower = $1 AND p.score = 1 ORDER BY p.posted_at LIMIT 3 OFFSET 2; -- parameters: 2
SELECT p.id, s.label FROM posts p JOIN samples s ON s.id = p.editor WHERE p.author = 4 ORDER BY p.score DESC, p.id LIMIT 4;
SELECT * FROM posts WHERE (author = 1 OR editor = 1 OR id < 3) AND score > 1 ORDER BY id;
SELECT f.follower, p.id FROM follows f JOIN posts p ON p.author = f.followee OR p.editor = f.followee WHERE f.follower = 1 ORDER BY 1, 2;
SELECT * FROM (SELECT id, author FROM posts UNION ALL SELECT follower, followee::bigint FROM follows) u WHERE author = 2 ORDER BY 1;
SELECT s.id, u.x FROM samples s JOIN (SELECT author AS k, score AS x FROM posts UNION SELECT followee, count(*) FROM follows GROUP BY 1) u ON u.k = s.id WHERE s.id < 4 ORDER BY 1, 2;
SELECT * FROM samples s LEFT JOIN posts p ON p.author = s.id WHERE p.author IS NULL ORDER BY s.id;
SELECT s.id, p.id FROM samples s LEFT JOIN posts p ON p.author = s.id WHERE p.score IS NULL ORDER BY 1, 2;
SELECT min(posted_at), max(posted_at), max(author) FROM posts WHERE author = 99;
SELECT max(author) + 1, min(author) FROM posts HAVING max(author) > 3;
SELECT id FROM posts WHERE editor IS NOT DISTINCT FROM $1 ORDER BY id; -- parameters: NULL
SELECT count(*) FROM posts WHERE $1::int IS NULL OR author = $1; -- parameters: NULL
SELECT 1, NULL UNION ALL SELECT 2::bigint, 'b' UNION ALL SELECT id, 'c'::varchar(3) FROM posts WHERE id < 3 UNION ALL SELECT 2.5, NULL UNION ALL SELECT '7', 'e' UNION ALL SELECT 0.25::float8, 'f' ORDER BY 1, 2;
SELECT 1 UNION ALL SELECT 1 UNION SELECT 2 UNION ALL SELECT 2 UNION ALL SELECT 3 ORDER BY 1;
SELECT 1 UNION ALL SELECT 1 UNION ALL SELECT 2 UNION SELECT 2.0 ORDER BY 1 LIMIT 1;
(SELECT 2 UNION ALL SELECT 1 ORDER BY 1 LIMIT 1) UNION ALL SELECT 3 UNION ALL SELECT 4 ORDER BY 1;
SELECT NULL UNION ALL SELECT NULL UNION ALL SELECT 1;
SELECT 1 UNION ALL SELECT 2 UNION ALL SELECT 3, 4;
SELECT 'a'::varchar(2) UNION ALL SELECT 'b'::varchar(2) UNION ALL SELECT 'c'::varchar(2) UNION ALL SELECT 'd'::varchar(5) ORDER BY 1;
SELECT * FROM (SELECT id, author FROM posts UNION ALL SELECT follower, followee FROM follows UNION ALL SELECT id, editor FROM posts UNION ALL SELECT 5, 2 UNION ALL SELECT $1, 2) u WHERE author = 2 ORDER BY 1; -- parameters: 9
SELECT id FROM posts WHERE ($1::int IS NULL OR author = $1) AND ($2::int IS NULL OR editor = $2 AND score > 1) ORDER BY id; -- parameters: 3|NULL
SELECT id FROM posts WHERE ($1::int IS NULL OR author = $1) AND ($2::int IS NULL OR editor = $2 AND score > 1) ORDER BY id; -- parameters: NULL|2
SELECT id FROM posts WHERE ($1::int IS NULL OR author = $1) AND ($2::int IS NULL OR editor = $2 AND score > 1) ORDER BY id; -- parameters: NULL|NULL
SELECT s.id, p.id FROM samples s LEFT JOIN posts p ON p.author = s.id AND ($1::int IS NOT NULL OR $2::int IS NULL) WHERE $2 IS NULL OR EXISTS (SELECT FROM follows WHERE followee = s.id + $2) ORDER BY 1, 2; -- parameters: NULL|5
SELECT s.id, p.id FROM samples s LEFT JOIN posts p ON p.author = s.id AND ($1::int IS NOT NULL OR $2::int IS NULL) WHERE $2 IS NULL OR EXISTS (SELECT FROM follows WHERE followee = s.id + $2) ORDER BY 1, 2; -- parameters: 1|NULL
SELECT id FROM posts WHERE id BETWEEN $1 AND $1 + 2 ORDER BY id; -- parameters: 5
SELECT id, CASE WHEN id = 99 THEN (SELECT id FROM posts WHERE author = s.id) END, coalesce(id, (SELECT id FROM posts)) FROM samples s ORDER BY id;
SELECT CASE rank WHEN 1 THEN (SELECT count(*) FROM posts WHERE author = rank) ELSE sum((SELECT max(id) FROM posts WHERE editor = s.id)) END FROM samples s GROUP BY rank ORDER BY rank;
SELECT id, is_even FROM (SELECT id, editor, score, posted_at % 2 = 0 AS is_even FROM posts) p WHERE editor = 2 AND NOT is_even AND (is_even OR score > 1) ORDER BY id;
DROP TABLE samples, follows, posts;

-- A series of integers finds the value of an enclosing query without a search.
CREATE TABLE pl_numbers (id int PRIMARY KEY, value bigint);
INSERT INTO pl_numbers VALUES (1, NULL), (2, -7), (3, 0), (4, 1), (5, 4), (6, 5), (7, 10), (8, 13), (9, 9223372036854775807), (10, -9223372036854775808), (11, 4294967297);
SELECT id, value IN (SELECT generate_series(1, 10, 3)), value NOT IN (SELECT generate_series(13, -7, -4)), value IN (SELECT generate_series(5, 1)), value IN (SELECT generate_series(1, NULL)) FROM pl_numbers;
SELECT id FROM pl_numbers WHERE value IN (SELECT generate_series('-9223372036854775808'::bigint, 9223372036854775807, 6148914691236517205));
SELECT id FROM pl_numbers WHERE value IN (SELECT generate_series(0, '-9223372036854775808'::bigint, '-9223372036854775808'::bigint));
SELECT id, (SELECT n * 2 FROM generate_series(id - 3, id) n WHERE value = n), (SELECT position FROM generate_series(4, 6) WITH ORDINALITY s (n, position) WHERE n = id) FROM pl_numbers;
SELECT id FROM pl_numbers WHERE EXISTS (SELECT FROM generate_series(id, 2) n WHERE n = 10 / (id - 3));
SELECT id FROM pl_numbers WHERE id + 1 IN (SELECT n FROM generate_series(1, 9) n WHERE n % 2 = 0);
SELECT id FROM pl_numbers WHERE id IN (SELECT generate_series(1, 9) LIMIT 3);
DROP TABLE pl_numbers;
