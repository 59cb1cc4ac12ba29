BEGIN;
ALTER TABLE customers DROP COLUMN fax;
ALTER TABLE purchases RENAME TO orders;
ALTER TABLE orders ADD PRIMARY KEY (number), ADD FOREIGN KEY (customer_id) REFERENCES customers;
ALTER TABLE orders ALTER COLUMN total TYPE numeric(8, 2) USING total::numeric;
COMMIT;
