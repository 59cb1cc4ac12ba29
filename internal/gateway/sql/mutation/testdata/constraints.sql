CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, age int NOT NULL DEFAULT 18 CHECK (age >= 0), note varchar(3))
CREATE INDEX ON users (age DESC) INCLUDE (note)
INSERT INTO users VALUES (1, 'a', 30, 'x'), (2, NULL, 30, NULL), (3, NULL, DEFAULT, NULL) RETURNING *
INSERT INTO users (id, email) VALUES (4, 'a')
INSERT INTO users (id, email) VALUES (4, 'b'), (5, 'b')
INSERT INTO users (id) VALUES (4), (4)
INSERT INTO users (id, age) VALUES (4, NULL)
INSERT INTO users (id, age) VALUES (4, -1)
INSERT INTO users (id, note) VALUES (4, 'long')
INSERT INTO users (email) VALUES ('c')
-- Every index follows an update.
UPDATE users SET email = 'b', note = 'y' WHERE id = 2
UPDATE users SET email = 'a' WHERE id = 3
UPDATE users SET email = NULL, age = age + 1 WHERE email = 'a' RETURNING id, age
UPDATE users SET email = 'a' WHERE id = 3
UPDATE users SET id = id + 10 WHERE id = 3
SELECT id FROM users WHERE email = 'a'
SELECT age, note, id FROM users WHERE age > 0 ORDER BY age DESC
UPDATE users SET age = age - 31
UPDATE users SET id = 2 WHERE id = 1
UPDATE users SET email = 'same'
BEGIN; DELETE FROM users WHERE id = 2 RETURNING email; INSERT INTO users (id, email) VALUES (2, 'b'); UPDATE users SET id = 7 WHERE id = 2; COMMIT
SELECT * FROM users ORDER BY id
-- A statement does not see its own writes.
INSERT INTO users (id, age) SELECT id + 100, age FROM users
UPDATE users SET age = age + 100 WHERE age > 0
SELECT id, age FROM users ORDER BY age, id
DELETE FROM users WHERE age > 120
SELECT count(*) FROM users WHERE age > 0
-- A table without a primary key keeps duplicates.
CREATE TABLE events (kind text, amount numeric)
CREATE UNIQUE INDEX ON events (amount)
INSERT INTO events VALUES ('a', NULL), ('a', NULL), ('b', 1.0)
INSERT INTO events VALUES ('c', 1.00)
UPDATE events SET amount = 1.000 WHERE kind = 'b'
SELECT amount FROM events WHERE amount = 1
DELETE FROM events WHERE kind = 'a' RETURNING *
SELECT rowid FROM events

-- Only DEFERRED needs a deferrable constraint.
CREATE TABLE modes (id int PRIMARY KEY CONSTRAINT modes_check CHECK (id > 0), parent_id int CONSTRAINT modes_parent REFERENCES modes); CREATE INDEX modes_index ON modes (parent_id)
BEGIN; SET CONSTRAINTS modes_parent, modes_check, modes_pkey IMMEDIATE; COMMIT
SELECT 1; SET CONSTRAINTS modes_parent DEFERRED
SELECT 1; SET CONSTRAINTS modes_check DEFERRED
SELECT 1; SET CONSTRAINTS modes_index IMMEDIATE
