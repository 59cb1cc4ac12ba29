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
