CREATE TABLE customers (id serial PRIMARY KEY, email text NOT NULL, fax text);
CREATE TABLE purchases (number integer, customer_id integer, total text);
INSERT INTO customers (email) VALUES ('a@example.com');
INSERT INTO purchases SELECT number, id, number || '.50' FROM customers, generate_series(1, 20) number;
