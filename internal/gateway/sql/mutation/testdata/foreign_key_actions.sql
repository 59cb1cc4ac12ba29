-- Two constraints share a column, and the statement reuses keys.
CREATE TABLE tenants (id int PRIMARY KEY, name text)
CREATE TABLE members (tenant_id int REFERENCES tenants ON UPDATE CASCADE, id int, PRIMARY KEY (tenant_id, id))
CREATE TABLE projects (tenant_id int REFERENCES tenants ON UPDATE CASCADE, id int, PRIMARY KEY (tenant_id, id))
CREATE TABLE memberships (tenant_id int, member_id int, project_id int, tenant_name text,
	FOREIGN KEY (tenant_id, member_id) REFERENCES members ON UPDATE CASCADE, FOREIGN KEY (tenant_id, project_id) REFERENCES projects ON UPDATE CASCADE)
INSERT INTO tenants VALUES (1, 'a'), (2, 'b'), (3, 'c')
INSERT INTO members SELECT id, 1 FROM tenants; INSERT INTO projects SELECT id, 1 FROM tenants
INSERT INTO memberships SELECT id, 1, 1, name FROM tenants; INSERT INTO memberships SELECT id, NULL, 1, name FROM tenants
UPDATE tenants SET id = id - 1
SELECT * FROM memberships ORDER BY tenant_name, member_id

-- A key changes to an equal value.
CREATE TABLE periods (period interval PRIMARY KEY, rate numeric UNIQUE)
CREATE TABLE subscriptions (period interval REFERENCES periods ON UPDATE CASCADE, rate numeric REFERENCES periods (rate) ON UPDATE SET NULL)
INSERT INTO periods VALUES ('30 days', 7.5); INSERT INTO subscriptions VALUES ('30 days', 7.5)
UPDATE periods SET period = '30 days', rate = 7.5
SELECT * FROM subscriptions
UPDATE periods SET period = '1 month', rate = 7.50
SELECT * FROM subscriptions

-- A child is rounded to the real that it refers to.
CREATE TABLE weights (weight real PRIMARY KEY); INSERT INTO weights VALUES (0.1), (16777216)
CREATE TABLE parcels (weight numeric REFERENCES weights ON DELETE CASCADE, count bigint REFERENCES weights, exact float8 REFERENCES weights)
INSERT INTO parcels VALUES (0.1, NULL, NULL), (NULL, 16777217, NULL)
INSERT INTO parcels VALUES (NULL, NULL, 0.1)
DELETE FROM weights WHERE weight > 1
DELETE FROM weights WHERE weight < 1
SELECT * FROM parcels

-- A deferred check is only for the rows that the transaction has written.
CREATE TABLE kinds (id numeric PRIMARY KEY); CREATE TABLE legacy (id int PRIMARY KEY, kind_id numeric); INSERT INTO legacy VALUES (1, 9)
ALTER TABLE legacy ADD FOREIGN KEY (kind_id) REFERENCES kinds DEFERRABLE INITIALLY DEFERRED NOT VALID
BEGIN; INSERT INTO legacy VALUES (2, 9); DELETE FROM legacy WHERE id = 2; COMMIT
BEGIN; INSERT INTO legacy VALUES (2, 9); UPDATE legacy SET kind_id = NULL WHERE id = 2; COMMIT
BEGIN; INSERT INTO legacy VALUES (3, 9); DELETE FROM legacy WHERE id = 1; COMMIT
BEGIN; INSERT INTO legacy VALUES (3, 9), (4, 9.0); DELETE FROM legacy WHERE id = 3; COMMIT
BEGIN; INSERT INTO legacy VALUES (3, 9); SAVEPOINT s; DELETE FROM legacy WHERE id = 3; ROLLBACK TO s; COMMIT
BEGIN; INSERT INTO legacy VALUES (3, 9); UPDATE legacy SET id = id + 10; INSERT INTO legacy VALUES (3, NULL); COMMIT
SELECT * FROM legacy ORDER BY id

-- Definitions that could not be enforced.
CREATE TABLE approximate (kind_id float8 REFERENCES kinds)
CREATE TABLE fractional (tenant_id numeric REFERENCES tenants)
CREATE TYPE stage AS ENUM ('open', 'shipped'); CREATE TABLE shipments (code int, stage stage)
CREATE UNIQUE INDEX ON shipments (code) WHERE stage < enum_last(stage)

-- The mode of SET CONSTRAINTS follows a rename.
CREATE TABLE mode_parents (id int PRIMARY KEY)
CREATE TABLE mode_children (parent_id int CONSTRAINT mode_key REFERENCES mode_parents DEFERRABLE)
BEGIN
SET CONSTRAINTS mode_key DEFERRED
ALTER TABLE mode_children RENAME CONSTRAINT mode_key TO renamed_mode_key
INSERT INTO mode_children VALUES (1)
INSERT INTO mode_parents VALUES (1)
COMMIT

-- It does not pass to another key with the same definition, after a drop or a rename.
BEGIN
SET CONSTRAINTS renamed_mode_key IMMEDIATE
ALTER TABLE mode_children DROP CONSTRAINT renamed_mode_key
ALTER TABLE mode_children ADD CONSTRAINT first_key FOREIGN KEY (parent_id) REFERENCES mode_parents DEFERRABLE INITIALLY DEFERRED
INSERT INTO mode_children VALUES (2)
INSERT INTO mode_parents VALUES (2)
COMMIT
ALTER TABLE mode_children ADD CONSTRAINT second_key FOREIGN KEY (parent_id) REFERENCES mode_parents DEFERRABLE
BEGIN
SET CONSTRAINTS second_key DEFERRED
ALTER TABLE mode_children RENAME CONSTRAINT second_key TO third_key
ALTER TABLE mode_children RENAME parent_id TO owner_id
INSERT INTO mode_children VALUES (3)
INSERT INTO mode_parents VALUES (3)
COMMIT
BEGIN
SET CONSTRAINTS first_key DEFERRED
ALTER TABLE mode_children DROP CONSTRAINT first_key
INSERT INTO mode_children VALUES (4)
ROLLBACK

-- Nor does it pass to a key that takes the name within one statement. Other keys keep their modes.
CREATE TABLE mode_orders (first_id int CONSTRAINT kept_key REFERENCES mode_parents DEFERRABLE, second_id int REFERENCES mode_parents DEFERRABLE)
BEGIN
SET CONSTRAINTS kept_key DEFERRED
SET CONSTRAINTS mode_orders_second_id_fkey IMMEDIATE
ALTER TABLE mode_orders DROP CONSTRAINT mode_orders_second_id_fkey, ADD FOREIGN KEY (second_id) REFERENCES mode_parents DEFERRABLE INITIALLY DEFERRED
INSERT INTO mode_orders VALUES (5, 6)
INSERT INTO mode_parents VALUES (5), (6)
COMMIT
BEGIN
SET CONSTRAINTS kept_key DEFERRED
ALTER TABLE mode_orders DROP first_id, ADD CONSTRAINT kept_key FOREIGN KEY (second_id) REFERENCES mode_parents DEFERRABLE
INSERT INTO mode_orders VALUES (7)
ROLLBACK

-- The actions succeed only row by row.
CREATE TABLE tasks (tenant_id int, member_id int, project_id int, number int, UNIQUE (tenant_id, number),
	FOREIGN KEY (tenant_id, member_id) REFERENCES members ON UPDATE CASCADE, FOREIGN KEY (tenant_id, project_id) REFERENCES projects ON UPDATE CASCADE)
INSERT INTO tasks VALUES (0, NULL, 1, 1), (1, 1, NULL, 1), (2, 1, 1, 1)
UPDATE tenants SET id = id - 1
SELECT * FROM tasks ORDER BY tenant_id
SELECT * FROM memberships ORDER BY tenant_name, member_id
CREATE TABLE people (id int PRIMARY KEY)
CREATE TABLE reviews (id int PRIMARY KEY, reviewer_id int REFERENCES people ON DELETE RESTRICT,
	editor_id int REFERENCES people ON DELETE SET NULL CHECK (editor_id IS NOT NULL), owner_id int REFERENCES people ON DELETE CASCADE)
CREATE TABLE remarks (review_id int REFERENCES reviews ON DELETE SET NULL, person_id int REFERENCES people)
INSERT INTO people SELECT generate_series(1, 9); INSERT INTO reviews VALUES (1, 2, 9, 1), (2, 9, 4, 3), (3, 5, 9, 6), (4, 8, 9, 7)
INSERT INTO remarks VALUES (1, NULL), (2, NULL), (4, 8)
DELETE FROM people WHERE id IN (1, 2)
BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO people VALUES (10); DELETE FROM people WHERE id IN (3, 4); COMMIT
DELETE FROM people WHERE id IN (5, 6)
DELETE FROM people WHERE id IN (7, 8)
SELECT * FROM people ORDER BY id
SELECT * FROM reviews ORDER BY id
SELECT * FROM remarks ORDER BY review_id
-- The number of actions that are repeated row by row has no limit.
CREATE TABLE workers (id int PRIMARY KEY); INSERT INTO workers SELECT generate_series(1, 1100)
CREATE TABLE duties (reviewer_id int UNIQUE REFERENCES workers ON DELETE RESTRICT, owner_id int UNIQUE REFERENCES workers ON DELETE CASCADE)
INSERT INTO duties VALUES (2, 1), (1100, 1099), (1098, NULL)
DELETE FROM workers
DELETE FROM duties WHERE owner_id IS NULL
DELETE FROM workers
SELECT (SELECT count(*) FROM workers), count(*) FROM duties
-- Among many parents, the actions of the next level still follow the order of the rows.
CREATE TABLE writers (id int PRIMARY KEY); INSERT INTO writers SELECT generate_series(1, 5000)
CREATE TABLE drafts (id int PRIMARY KEY, first_id int REFERENCES writers ON DELETE CASCADE, second_id int REFERENCES writers ON DELETE CASCADE)
CREATE TABLE citations (target_id int REFERENCES drafts ON DELETE RESTRICT, source_id int REFERENCES drafts ON DELETE CASCADE)
INSERT INTO drafts VALUES (1, NULL, 4000), (2, 4001, NULL), (3, 4900, NULL); INSERT INTO citations VALUES (2, 1), (3, NULL)
DELETE FROM writers
DELETE FROM writers WHERE id <> 4900
SELECT (SELECT count(*) FROM writers), (SELECT count(*) FROM drafts), count(*) FROM citations
-- That order has no limit on the number of rows.
DELETE FROM citations; DELETE FROM writers; INSERT INTO writers SELECT generate_series(1, 3000)
INSERT INTO drafts SELECT id, nullif(id, 50), CASE id WHEN 50 THEN id END FROM writers; INSERT INTO citations VALUES (51, 50)
DELETE FROM writers

-- The cascade from a later row does not satisfy the restriction of an earlier one, at any level.
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE notes (author_id int REFERENCES users ON DELETE CASCADE, reviewer_id int REFERENCES users ON DELETE RESTRICT)
INSERT INTO users VALUES (1), (2); INSERT INTO notes VALUES (1, 2), (2, 1)
DELETE FROM users
DELETE FROM notes WHERE author_id = 2; INSERT INTO notes VALUES (1, 1), (2, 2)
DELETE FROM users
CREATE TABLE buyers (id numeric PRIMARY KEY)
CREATE TABLE purchases (id int PRIMARY KEY, buyer_id int REFERENCES buyers ON DELETE CASCADE)
CREATE TABLE addresses (id int PRIMARY KEY, buyer_id bigint REFERENCES buyers ON DELETE CASCADE)
CREATE TABLE shipments (purchase_id int REFERENCES purchases ON DELETE CASCADE, address_id int REFERENCES addresses ON DELETE RESTRICT)
INSERT INTO buyers SELECT generate_series(1, 1500); INSERT INTO purchases SELECT -id, id FROM buyers; INSERT INTO addresses SELECT id, id FROM buyers
INSERT INTO shipments SELECT -id, id FROM buyers; INSERT INTO shipments VALUES (-1201, 1200)
DELETE FROM buyers
UPDATE shipments SET address_id = 1202 WHERE purchase_id = -1201
DELETE FROM buyers

-- Where keys share a column, the action of the earlier row decides whether a child is deleted or detached.
CREATE TABLE depots (region int, id int, PRIMARY KEY (region, id))
CREATE TABLE trips (region int, origin int, destination int, FOREIGN KEY (region, origin) REFERENCES depots ON DELETE SET NULL, FOREIGN KEY (region, destination) REFERENCES depots ON DELETE CASCADE)
INSERT INTO depots VALUES (1, 1), (1, 2); INSERT INTO trips VALUES (1, 1, 2), (1, 2, 1)
DELETE FROM depots
SELECT * FROM trips ORDER BY destination

-- A child is checked before the actions of the statement's later rows, and after those of its earlier ones.
CREATE TABLE checked_parents (id int PRIMARY KEY);
CREATE TABLE checked_children (id int PRIMARY KEY, parent_id int REFERENCES checked_parents ON UPDATE CASCADE ON DELETE SET NULL DEFERRABLE);
INSERT INTO checked_parents VALUES (1), (2), (3), (4);
INSERT INTO checked_children VALUES (1, 1), (2, 2);
WITH moved AS (UPDATE checked_parents SET id = 11 WHERE id = 1) INSERT INTO checked_children VALUES (3, 1);
WITH removed AS (DELETE FROM checked_parents WHERE id = 1) UPDATE checked_children SET parent_id = 1 WHERE id = 2;
WITH moved AS (UPDATE checked_parents SET id = 11 WHERE id = 1) INSERT INTO checked_children VALUES (3, 11);
WITH moved AS (UPDATE checked_parents SET id = 12 WHERE id = 2 RETURNING id) INSERT INTO checked_children SELECT 4, 2 FROM moved;
WITH late AS (UPDATE checked_parents SET id = 14 WHERE id = 4), early AS (UPDATE checked_parents SET id = 13 WHERE id = 3 RETURNING id)
	INSERT INTO checked_children SELECT 5, 4 FROM early;
BEGIN; SET CONSTRAINTS ALL DEFERRED; WITH moved AS (UPDATE checked_parents SET id = 14 WHERE id = 4) INSERT INTO checked_children VALUES (6, 4); COMMIT;
SELECT * FROM checked_children ORDER BY id;
CREATE TABLE checked_nodes (id int PRIMARY KEY, parent_id int REFERENCES checked_nodes ON UPDATE CASCADE);
INSERT INTO checked_nodes VALUES (1), (2), (3);
UPDATE checked_nodes n SET id = v.new_id, parent_id = v.parent_id FROM (VALUES (1, 11, NULL), (2, 2, 3), (3, 13, NULL)) v (id, new_id, parent_id) WHERE n.id = v.id;
UPDATE checked_nodes n SET id = v.new_id, parent_id = v.parent_id FROM (VALUES (1, 11, NULL), (2, 2, 1), (3, 13, 3)) v (id, new_id, parent_id) WHERE n.id = v.id;
SELECT * FROM checked_nodes ORDER BY id;
-- It is checked before the actions of the next level.
CREATE TABLE checked_shops (id int PRIMARY KEY);
CREATE TABLE checked_orders (id int PRIMARY KEY, shop_id int REFERENCES checked_shops ON DELETE CASCADE);
CREATE TABLE checked_items (order_id int REFERENCES checked_orders ON DELETE CASCADE);
INSERT INTO checked_shops VALUES (1), (2);
INSERT INTO checked_orders VALUES (1, 1), (2, 2);
WITH removed AS (DELETE FROM checked_shops WHERE id = 1 RETURNING id) INSERT INTO checked_items SELECT id FROM removed;
WITH late AS (DELETE FROM checked_shops WHERE id = 2), early AS (DELETE FROM checked_shops WHERE id = 1 RETURNING id) INSERT INTO checked_items SELECT id FROM early;
WITH late AS (DELETE FROM checked_shops WHERE id = 2), early AS (DELETE FROM checked_shops WHERE id = 1 RETURNING id) INSERT INTO checked_items SELECT 2 FROM early;
SELECT count(*) FROM checked_items;
