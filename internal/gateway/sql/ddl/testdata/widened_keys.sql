-- A child is rounded only while its parent is real, so widening the parent checks the key again.
CREATE TABLE rates (id int PRIMARY KEY, rate real UNIQUE); CREATE TABLE loans (amount numeric REFERENCES rates (rate), count int REFERENCES rates (rate))
INSERT INTO rates VALUES (1, 0.1), (2, 0.5), (3, 16777216); INSERT INTO loans VALUES (0.1, NULL), (0.5, 16777216), (NULL, 16777217)
ALTER TABLE rates ALTER rate TYPE double precision
DELETE FROM loans WHERE amount = 0.1
ALTER TABLE rates ALTER rate TYPE double precision
BEGIN; DELETE FROM loans WHERE amount IS NULL; ALTER TABLE rates ALTER rate TYPE double precision; COMMIT
DELETE FROM rates WHERE id = 2
CREATE TABLE levels (level real PRIMARY KEY, previous numeric REFERENCES levels); INSERT INTO levels VALUES (0.1, 0.1)
ALTER TABLE levels ALTER level TYPE double precision
UPDATE levels SET previous = NULL
ALTER TABLE levels ALTER level TYPE double precision
DROP TABLE rates, loans, levels
