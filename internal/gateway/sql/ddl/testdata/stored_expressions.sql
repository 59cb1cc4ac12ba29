CREATE TABLE flags (active bool, paid bool, shipped bool, CHECK (active IS NOT DISTINCT FROM (paid OR shipped)))
INSERT INTO flags VALUES (false, false, true)
INSERT INTO flags VALUES (true, false, true)
ALTER TABLE flags ADD CHECK ((NOT paid) IS NOT NULL)
INSERT INTO flags VALUES (true, true, true)
INSERT INTO flags VALUES (true, NULL, true)
CREATE TABLE defaults (id int, a bool DEFAULT (false IS NOT DISTINCT FROM (false OR true)), b bool DEFAULT ((true OR false) IN (false)))
ALTER TABLE defaults ADD c bool DEFAULT ((true OR true) IS FALSE)
INSERT INTO defaults (id) VALUES (1) RETURNING *
