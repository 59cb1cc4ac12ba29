CREATE TABLE kept (id int PRIMARY KEY)
CREATE TABLE "other.kept" (id int PRIMARY KEY)
INSERT INTO kept VALUES (1)
TRUNCATE other.public.kept
ALTER TABLE other.public.kept ADD note text
CREATE INDEX ON other.public.kept (id)
CREATE TABLE other.public.added (id int)
ANALYZE other.public.kept
DROP TABLE other.public.kept
DROP TABLE IF EXISTS other.public.kept
DROP INDEX other.public.kept_pkey
DROP TABLE other.kept
DROP TABLE IF EXISTS other.kept
DROP TABLE "public.kept"
DROP TABLE a.b.public.kept
SELECT * FROM kept
DROP TABLE public.kept, "other.kept"
