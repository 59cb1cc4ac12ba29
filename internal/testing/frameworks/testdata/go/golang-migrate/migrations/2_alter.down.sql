ALTER TABLE orders DROP CONSTRAINT orders_pkey, DROP CONSTRAINT orders_customer_id_fkey, ALTER COLUMN total TYPE text;
ALTER TABLE orders RENAME TO purchases;
ALTER TABLE customers ADD COLUMN fax text;
