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
