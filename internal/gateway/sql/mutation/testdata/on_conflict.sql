CREATE TABLE stock (sku text PRIMARY KEY, code int UNIQUE, quantity int NOT NULL CHECK (quantity >= 0))
INSERT INTO stock VALUES ('a', 1, 1), ('b', 2, 2)
INSERT INTO stock VALUES ('a', 9, 5), ('c', 2, 5), ('d', 4, 5), ('d', 5, 5), ('e', 4, 5) ON CONFLICT DO NOTHING RETURNING sku
INSERT INTO stock VALUES ('f', 2, 5) ON CONFLICT (sku) DO NOTHING
INSERT INTO stock VALUES ('a', 1, 10), ('g', NULL, 1), ('h', NULL, 1) ON CONFLICT (sku) DO UPDATE SET quantity = stock.quantity + excluded.quantity RETURNING *
INSERT INTO stock VALUES ('a', 1, 1), ('a', 1, 1) ON CONFLICT (sku) DO UPDATE SET quantity = 0
INSERT INTO stock VALUES ('x', 7, 1), ('x', 8, 1) ON CONFLICT (sku) DO UPDATE SET quantity = 0
INSERT INTO stock VALUES ('z', 2, 1) ON CONFLICT ON CONSTRAINT stock_code_key DO UPDATE SET sku = excluded.sku
INSERT INTO stock VALUES ('a', 1, 1) ON CONFLICT (sku) DO UPDATE SET quantity = 0 WHERE stock.quantity > 100 RETURNING *
INSERT INTO stock VALUES ('a', 1, -1) ON CONFLICT DO NOTHING
INSERT INTO stock VALUES ('a', 1, 1) ON CONFLICT (sku) DO UPDATE SET quantity = -1
INSERT INTO stock VALUES ('a', 1, 1) ON CONFLICT (sku) DO UPDATE SET code = 4
INSERT INTO stock VALUES ('a', 1, 1) ON CONFLICT (quantity) DO NOTHING
SELECT * FROM stock ORDER BY sku

-- RETURNING is not evaluated for a row that conflicts with an earlier one of the statement.
CREATE TABLE sizes (id int PRIMARY KEY, code text UNIQUE, size int); CREATE SEQUENCE size_numbers
INSERT INTO sizes VALUES (1, 'a', 5), (1, 'b', 0), (2, 'a', 0), (3, NULL, 2), (4, NULL, 1) ON CONFLICT DO NOTHING RETURNING 10 / size, nextval('size_numbers')
INSERT INTO sizes VALUES (5, 'e', 5), (5, 'f', 0) ON CONFLICT DO NOTHING RETURNING (SELECT 10 / size)
INSERT INTO sizes SELECT n / 2, NULL, 1 - n % 2 FROM generate_series(20, 29) n ON CONFLICT (id) DO NOTHING RETURNING id, 10 / size
INSERT INTO sizes VALUES (6, 'g', 0) ON CONFLICT DO NOTHING RETURNING 10 / size
INSERT INTO sizes VALUES (1, 'a', 2), (7, 'h', 2) ON CONFLICT (id) DO UPDATE SET size = (SELECT sizes.size + excluded.size) RETURNING 14 / size
INSERT INTO sizes VALUES (8, 'i', 2), (8, 'j', 2) ON CONFLICT (id) DO UPDATE SET size = 1 RETURNING 14 / size
SELECT * FROM sizes ORDER BY id
-- A subquery of RETURNING does not run for a row that an earlier row displaces.
CREATE TABLE crates (id int PRIMARY KEY, code int UNIQUE, size int); CREATE TABLE loads (id int PRIMARY KEY, total int)
INSERT INTO loads SELECT n, 10 FROM generate_series(1, 3000) n; INSERT INTO crates VALUES (9, 9, 1)
INSERT INTO crates VALUES (1, 1, 5), (1, 2, 0), (2, 1, 0), (2, 2, 2), (9, 3, 0), (3, 3, 1), (4, NULL, 1), (5, NULL, 1) ON CONFLICT DO NOTHING RETURNING id, (SELECT total / size FROM loads WHERE loads.id = crates.id)
INSERT INTO crates SELECT 10 + n / 3, NULL, CASE WHEN n % 3 = 0 THEN 5 ELSE 0 END FROM generate_series(0, 5999) n ON CONFLICT (id) DO NOTHING RETURNING EXISTS (SELECT FROM loads WHERE loads.id = crates.id AND total / size = 2)
SELECT count(*), sum(size), sum(code) FROM crates
