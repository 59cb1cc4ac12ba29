CREATE TABLE buyer (id serial PRIMARY KEY, name varchar(5) UNIQUE, age int CHECK (buyer.age > 0), referrer int REFERENCES buyer, note text NOT NULL)
CREATE TABLE purchase (buyer_id int REFERENCES buyer, buyer_name varchar(5) REFERENCES buyer (name), total numeric(6, 2), code text)
CREATE INDEX purchase_by_total ON purchase (total) INCLUDE (code)
INSERT INTO buyer VALUES (1, 'ann', 30, NULL, 'x'), (2, 'bob', 40, 1, 'y'); INSERT INTO purchase VALUES (1, 'ann', 1.25, '7'), (2, 'bob', 1.35, '07')
-- Renames.
ALTER TABLE buyer RENAME TO purchase
ALTER TABLE buyer RENAME TO client
SELECT * FROM buyer
ALTER TABLE IF EXISTS buyer RENAME TO other
ALTER TABLE client RENAME age TO "Years"
ALTER TABLE client RENAME age TO other
ALTER TABLE client RENAME note TO name
INSERT INTO client VALUES (3, 'cy', 0, NULL, 'z')
INSERT INTO client VALUES (3, 'cy', 1, 9, 'z')
INSERT INTO purchase VALUES (9)
DELETE FROM client WHERE id = 2
ALTER INDEX purchase_by_total RENAME TO client
ALTER INDEX purchase_by_total RENAME TO by_total
ALTER INDEX IF EXISTS purchase_by_total RENAME TO other
ALTER TABLE client RENAME CONSTRAINT buyer_pkey TO client_pkey; ALTER TABLE client RENAME CONSTRAINT buyer_age_check TO has_age
ALTER TABLE client RENAME CONSTRAINT buyer_referrer_fkey TO has_age
ALTER TABLE client RENAME CONSTRAINT buyer_referrer_fkey TO has_referrer
ALTER TABLE client RENAME CONSTRAINT missing TO other
SELECT conname, conkey, confrelid::regclass FROM pg_constraint WHERE conrelid IN ('client'::regclass, 'purchase'::regclass) AND contype <> 'n' ORDER BY 1
BEGIN; ALTER TABLE client RENAME TO swap; ALTER TABLE purchase RENAME TO client; ALTER TABLE swap RENAME TO purchase
SELECT * FROM client ORDER BY 1
ROLLBACK
-- Types.
ALTER TABLE client ALTER id TYPE bigint, ALTER name TYPE varchar(9); ALTER TABLE purchase ALTER buyer_id TYPE bigint USING buyer_id::bigint
INSERT INTO client VALUES (5000000000, 'christine', 1, 1, 'z'); INSERT INTO purchase VALUES (5000000000)
SELECT * FROM client WHERE id IN (1, 5000000000) ORDER BY name
ALTER TABLE client ALTER "Years" TYPE text
ALTER TABLE client ALTER "Years" TYPE int USING "Years" - 1
ALTER TABLE client ALTER note TYPE text USING NULL
ALTER TABLE purchase ALTER code TYPE int
ALTER TABLE purchase ALTER code TYPE varchar(1)
BEGIN; CREATE UNIQUE INDEX ON purchase (code); ALTER TABLE purchase ALTER code TYPE int USING code::int
ROLLBACK
BEGIN; ALTER TABLE purchase ADD rank int DEFAULT 3; INSERT INTO purchase VALUES (1, NULL, 9.99, '8', 4); ALTER TABLE purchase ALTER code TYPE int USING code::int + rank, ALTER total TYPE numeric(6, 1), ALTER rank TYPE numeric(3, 1); COMMIT
SELECT * FROM purchase ORDER BY total; SELECT code FROM purchase WHERE total = 1.4
-- Dropped columns.
ALTER TABLE client DROP name
ALTER TABLE client DROP name CASCADE
ALTER TABLE client DROP name
ALTER TABLE client DROP IF EXISTS name, DROP "Years", DROP note, DROP referrer
ALTER TABLE client ADD name int DEFAULT 5; INSERT INTO client VALUES (7, 7); UPDATE client SET name = 6 WHERE id = 1 RETURNING *
INSERT INTO client VALUES (2, 8) ON CONFLICT (id) DO UPDATE SET name = excluded.name; SELECT * FROM client ORDER BY id
ALTER TABLE purchase DROP code, DROP buyer_id; INSERT INTO purchase VALUES ('zed', 2); SELECT * FROM purchase ORDER BY total
SELECT indexname FROM pg_indexes WHERE tablename IN ('client', 'purchase')
SELECT table_name, column_name, ordinal_position FROM information_schema.columns WHERE table_name IN ('client', 'purchase') ORDER BY 1, 3
-- Constraints.
ALTER TABLE purchase ALTER total SET NOT NULL
ALTER TABLE purchase ADD CHECK (total > 2)
INSERT INTO purchase VALUES ('a', NULL), ('b', 1)
ALTER TABLE purchase ADD CHECK (total > 2) NOT VALID
INSERT INTO purchase VALUES ('c', 1)
ALTER TABLE purchase ALTER rank SET NOT NULL
ALTER TABLE purchase VALIDATE CONSTRAINT purchase_total_check
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'purchase'::regclass AND contype = 'c'
DELETE FROM purchase WHERE total <= 2; ALTER TABLE purchase VALIDATE CONSTRAINT purchase_total_check
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'purchase'::regclass AND contype = 'c'
INSERT INTO purchase VALUES ('d', 3, NULL)
DROP TABLE purchase, client
-- Deferred checks follow their tables and columns.
CREATE TABLE maker (id int PRIMARY KEY, tag jsonb UNIQUE); CREATE TABLE part (note text, maker_id int REFERENCES maker INITIALLY DEFERRED)
BEGIN; INSERT INTO part VALUES ('1', 1); ALTER TABLE part RENAME TO piece; COMMIT
BEGIN; INSERT INTO part VALUES ('1', 1); ALTER TABLE maker RENAME TO firm; CREATE TABLE maker (id int PRIMARY KEY); INSERT INTO maker VALUES (1); COMMIT
BEGIN; INSERT INTO part VALUES ('1', 1); ALTER TABLE maker RENAME id TO code; ALTER TABLE part RENAME maker_id TO code; INSERT INTO maker VALUES (1); COMMIT
BEGIN; DELETE FROM maker; ALTER TABLE part RENAME TO piece; ALTER TABLE piece ALTER note TYPE int USING note::int; COMMIT
ALTER TABLE maker ALTER tag TYPE json
SELECT * FROM part JOIN maker USING (code); DROP TABLE part, maker
