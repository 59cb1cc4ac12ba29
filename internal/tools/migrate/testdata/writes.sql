INSERT INTO customers (email, profile) VALUES (gen_random_uuid(), repeat(md5('$N'), 300))
UPDATE customers SET visit_count = visit_count + 1 WHERE id % 10 = $N
UPDATE customers SET profile = repeat(md5('$N'), 200 + $N) WHERE id = $N; UPDATE customers SET visit_count = visit_count + 1 WHERE id = $N
UPDATE customers SET email = '-' || email WHERE id IN (1, 2); UPDATE customers SET email = 3 - substr(email, 2, 1)::int || '@example.com' WHERE id IN (1, 2)
DELETE FROM customers WHERE id = 40 + $N
UPDATE customers SET profile = NULL WHERE id = 20 + $N
WITH o AS (INSERT INTO sales.orders (customer_id, total) VALUES ($N + 1, 1) RETURNING id) INSERT INTO sales.lines SELECT id, 1, 1 FROM o
UPDATE sales.orders SET id = -id WHERE abs(id) % 20 = $N
UPDATE sales.orders SET id = 0 WHERE id = 11; UPDATE sales.orders SET id = 11 WHERE id = 13; UPDATE sales.orders SET id = 13, status = 'it''s paid' WHERE id = 0
DELETE FROM sales.orders WHERE id = (SELECT min(id) FROM sales.orders WHERE id > 100)
INSERT INTO "Odd. schema"."a ""table""; --" AS t VALUES (E'\uFEFF\\N\t"{$N}', '\x5c') ON CONFLICT ("select") DO UPDATE SET "T.x" = t."T.x" || '\x0a'
UPDATE "Odd. schema"."a ""table""; --" SET c0 = $N / 7.0
INSERT INTO audit VALUES ('$N', '[ ]', 1e-7), ('$N', '[ ]', 1e-7), ('', NULL, NULL)
DELETE FROM audit WHERE ctid = (SELECT ctid FROM audit OFFSET $N LIMIT 1)
UPDATE audit SET amount = nullif($N, 0) WHERE ctid IN (SELECT ctid FROM audit OFFSET 3 * $N LIMIT 3)
UPDATE tags SET value = nullif($N, 0) WHERE ctid IN (SELECT ctid FROM tags OFFSET $N LIMIT 2)
UPDATE codes SET id = -id, use_count = use_count + 1 WHERE abs(id) = $N; UPDATE codes SET code = reverse(code) WHERE abs(id) > $N
UPDATE versions SET applied_count = applied_count + 1, version = '2.$N' WHERE applied_count >= 0
INSERT INTO events (kind, payload) SELECT n, '$N' FROM generate_series(0, 9) n
UPDATE events SET kind = (kind + 3) % 10 WHERE kind = $N
SAVEPOINT s; DELETE FROM sales.orders; ROLLBACK TO s; INSERT INTO tags VALUES ($N, 'kept')
