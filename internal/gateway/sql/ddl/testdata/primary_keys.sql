CREATE TABLE keyless (id int, code text UNIQUE, note text)
INSERT INTO keyless VALUES (2, 'b', 'x'), (1, 'a', 'x'), (NULL, 'c', 'x')
ALTER TABLE keyless ADD extra int DEFAULT 7
ALTER TABLE keyless ADD PRIMARY KEY (id)
ALTER TABLE keyless ADD PRIMARY KEY (note)
CREATE TABLE keyless_uses (code text REFERENCES keyless (code), id int)
BEGIN
UPDATE keyless SET id = 3 WHERE id IS NULL
ALTER TABLE ONLY keyless ADD CONSTRAINT keyless_key PRIMARY KEY (id)
INSERT INTO keyless VALUES (4, 'd')
COMMIT
ALTER TABLE keyless ADD PRIMARY KEY (code)
INSERT INTO keyless VALUES (4, 'e')
SELECT * FROM keyless WHERE code >= 'b' ORDER BY code
SELECT attname, attnum, attnotnull FROM pg_attribute WHERE attrelid = 'keyless'::regclass AND attnum > 0 ORDER BY 2
ALTER TABLE keyless_uses ADD FOREIGN KEY (id) REFERENCES keyless
ALTER TABLE keyless DROP CONSTRAINT keyless_key
ALTER TABLE keyless DROP CONSTRAINT keyless_key CASCADE
INSERT INTO keyless VALUES (4, 'e')
ALTER TABLE keyless ADD PRIMARY KEY (id, code)
ALTER TABLE keyless DROP CONSTRAINT keyless_pkey, ADD PRIMARY KEY (code)
INSERT INTO keyless_uses VALUES ('f', 9)
SELECT * FROM keyless ORDER BY code
CREATE TABLE keyed_late (id int); ALTER TABLE keyed_late ADD PRIMARY KEY (id); INSERT INTO keyed_late VALUES (1) RETURNING *
DROP TABLE keyless, keyless_uses, keyed_late

-- INCLUDE is part of the definition.
CREATE TABLE included (id int, note text, total int, PRIMARY KEY (id) INCLUDE (total)); CREATE TABLE included_copy (LIKE included INCLUDING ALL)
CREATE TABLE included_later (id int, total int); INSERT INTO included_later VALUES (1, 2); ALTER TABLE included_later ADD PRIMARY KEY (id) INCLUDE (total)
INSERT INTO included VALUES (1, 'a', NULL) ON CONFLICT (id) DO NOTHING; ALTER TABLE included DROP note, ALTER total TYPE numeric
SELECT conname, conkey, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conname LIKE 'included%pkey' ORDER BY 1
SELECT indnatts, indnkeyatts FROM pg_index WHERE indexrelid = 'included_pkey'::regclass
ALTER TABLE included DROP total
SELECT conname FROM pg_constraint WHERE conname LIKE 'included%pkey' AND pg_get_constraintdef(oid) LIKE '%INCLUDE%' ORDER BY 1
ALTER TABLE included_later DROP CONSTRAINT included_later_pkey, ADD PRIMARY KEY (total) INCLUDE (id)
SELECT pg_get_indexdef('included_later_pkey'::regclass)
SELECT * FROM included
DROP TABLE included, included_copy, included_later
