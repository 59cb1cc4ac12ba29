-- drizzle-kit reads the dimensions of an array from attndims.
CREATE TABLE posts (id int GENERATED ALWAYS AS IDENTITY, number serial, tags text[])
CREATE VIEW posts_view AS SELECT tags FROM posts
SELECT relname, attname, attndims FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relname IN ('posts', 'posts_view') AND attnum > 0 ORDER BY 1, 2
-- A serial column is no identity column.
INSERT INTO posts OVERRIDING USER VALUE VALUES (70, 70) RETURNING *
INSERT INTO posts (id, number) OVERRIDING USER VALUE VALUES (71, 71), (72, 72) RETURNING *
INSERT INTO posts OVERRIDING USER VALUE SELECT 73, 73 RETURNING *
INSERT INTO posts OVERRIDING USER VALUE VALUES (74, DEFAULT) RETURNING *
DROP VIEW posts_view
DROP TABLE posts
