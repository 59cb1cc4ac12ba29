CREATE TABLE shops (id int PRIMARY KEY, code text UNIQUE, region int, UNIQUE (region, id))
CREATE TABLE carts (id bigint PRIMARY KEY, shop_id bigint REFERENCES shops ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE lines (cart_id int REFERENCES carts ON DELETE CASCADE, code varchar(5) DEFAULT 'a' REFERENCES shops (code) ON DELETE SET DEFAULT ON UPDATE SET NULL)
CREATE TABLE bad (id int REFERENCES lines)
CREATE TABLE bad (id int REFERENCES shops (region))
CREATE TABLE bad (id text REFERENCES shops)
CREATE TABLE bad (id int REFERENCES shops (region, id))
CREATE TABLE bad (id int REFERENCES missing)
INSERT INTO shops VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2), (4, 'd', 2)
INSERT INTO carts VALUES (1, 1), (2, 9)
INSERT INTO carts SELECT n, nullif(n % 4, 0) FROM generate_series(1, 3000) n
INSERT INTO lines SELECT n, chr(98 + n % 3) FROM generate_series(1, 3000) n
COPY lines FROM STDIN (FORMAT csv)
	3001,a
UPDATE carts SET shop_id = 5 WHERE id = 1
UPDATE carts SET id = -1 WHERE id = 1
INSERT INTO carts VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET shop_id = excluded.shop_id
INSERT INTO carts VALUES (1, 7) ON CONFLICT DO NOTHING
UPDATE shops SET id = id + 10 WHERE id < 3 RETURNING id
UPDATE shops SET code = 'x' WHERE id = 4
DELETE FROM shops WHERE id = 3
DELETE FROM shops WHERE code = 'a'
SELECT shop_id, code, count(*) FROM carts LEFT JOIN lines ON cart_id = id GROUP BY 1, 2 ORDER BY 1, 2
-- Dependencies.
TRUNCATE shops, carts
DROP TABLE carts
ALTER TABLE shops DROP CONSTRAINT shops_code_key
BEGIN; ALTER TABLE shops DROP CONSTRAINT shops_code_key CASCADE; INSERT INTO lines VALUES (1, 'z'); TRUNCATE carts CASCADE; SELECT count(*) FROM lines; ROLLBACK
DROP TABLE carts CASCADE
ALTER TABLE lines DROP CONSTRAINT lines_code_fkey; INSERT INTO lines VALUES (-5, 'z')
-- Existing rows.
ALTER TABLE lines ADD FOREIGN KEY (code) REFERENCES shops (code)
ALTER TABLE lines ADD CONSTRAINT known FOREIGN KEY (code) REFERENCES shops (code) ON DELETE RESTRICT NOT VALID
INSERT INTO lines VALUES (1, 'y')
ALTER TABLE lines VALIDATE CONSTRAINT known
DELETE FROM lines WHERE code = 'z'; ALTER TABLE lines VALIDATE CONSTRAINT known; ALTER TABLE lines ADD shop_id int REFERENCES shops
ALTER TABLE lines ADD other_id int DEFAULT 99 REFERENCES shops
DELETE FROM shops WHERE code = 'a'
-- Composite keys, and a table that refers to itself.
CREATE TABLE "Staff" (id int PRIMARY KEY, "Boss" int REFERENCES "Staff" ON DELETE CASCADE ON UPDATE CASCADE, shop_id int, region int,
	FOREIGN KEY (shop_id, region) REFERENCES shops (id, region) MATCH FULL)
INSERT INTO "Staff" VALUES (1, 1, 4, NULL)
INSERT INTO "Staff" VALUES (1, 1, 4, 1)
INSERT INTO "Staff" VALUES (3, 2, 4, 2), (2, 1, NULL, NULL), (1, 1, 4, 2), (4, NULL, 4, 2)
UPDATE "Staff" SET id = id * 10; SELECT * FROM "Staff" ORDER BY id
DELETE FROM "Staff" WHERE id = 10; SELECT id FROM "Staff"
-- Deferral.
CREATE TABLE visits (id int PRIMARY KEY, shop_id int CONSTRAINT visited REFERENCES shops DEFERRABLE INITIALLY DEFERRED)
BEGIN; INSERT INTO visits VALUES (1, 50); INSERT INTO visits VALUES (2, 51); DELETE FROM visits WHERE id = 2; INSERT INTO shops VALUES (50); COMMIT
BEGIN; DELETE FROM shops WHERE id = 50; INSERT INTO shops VALUES (50); COMMIT
BEGIN; DELETE FROM shops WHERE id = 50
COMMIT
BEGIN; INSERT INTO visits VALUES (3, 52); SAVEPOINT a; INSERT INTO shops VALUES (52); SET CONSTRAINTS visited IMMEDIATE; INSERT INTO visits VALUES (4, 53)
ROLLBACK TO a; INSERT INTO visits VALUES (4, 50)
COMMIT
BEGIN; SAVEPOINT a; INSERT INTO visits VALUES (3, 52); ROLLBACK TO a; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS known DEFERRED
ROLLBACK
SELECT * FROM visits
SELECT conname, conrelid::regclass, confrelid::regclass, conkey, confkey, confupdtype, confdeltype, confmatchtype, condeferrable, condeferred, convalidated,
	pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' ORDER BY conname
DROP TABLE shops, lines, visits, "Staff"
