CREATE TABLE offers (id int PRIMARY KEY, variant int, currency text, amount numeric, code int UNIQUE NULLS NOT DISTINCT, UNIQUE (variant, currency), CONSTRAINT offers_key UNIQUE NULLS NOT DISTINCT (variant, currency))
INSERT INTO offers VALUES (1, NULL, NULL, 1, 1), (2, 1, NULL, 1, 2), (3, NULL, 'EUR', 1, NULL), (4, 1, 'EUR', 1, 4)
INSERT INTO offers VALUES (5, NULL, NULL, 1, 5)
INSERT INTO offers VALUES (5, 5, 'EUR', 1, NULL)
INSERT INTO offers VALUES (5, 5, NULL, 1, 5), (6, 5, NULL, 1, 6)
UPDATE offers SET currency = NULL WHERE id = 4
INSERT INTO offers VALUES (5, NULL, NULL, 7, 5), (6, 6, NULL, 8, 6) ON CONFLICT (variant, currency) DO UPDATE SET amount = excluded.amount RETURNING *
INSERT INTO offers VALUES (7, 7, NULL, 7, 7), (8, 7, NULL, 8, 8) ON CONFLICT ON CONSTRAINT offers_key DO UPDATE SET amount = 0
INSERT INTO offers VALUES (7, 7, NULL, 7, 7), (8, 7, NULL, 8, 8), (9, 9, 'a', 9, NULL), (10, NULL, 'EUR', 1, 10) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO offers VALUES (11, NULL, NULL, 1, 11) ON CONFLICT ON CONSTRAINT offers_variant_currency_key DO NOTHING
SELECT id FROM offers WHERE variant IS NULL AND currency IS NULL
SELECT a.id, b.id FROM offers a JOIN offers b ON a.variant IS NOT DISTINCT FROM b.variant ORDER BY 1, 2
SELECT id FROM offers WHERE code IS NOT DISTINCT FROM NULL::int OR code IS NOT DISTINCT FROM 4.0 OR code IS NOT DISTINCT FROM 1.5 ORDER BY code DESC
CREATE UNIQUE INDEX ON offers (nullif(id / 3, 0), nullif(greatest(id, 2), 2)) NULLS NOT DISTINCT
ALTER TABLE offers ADD UNIQUE NULLS NOT DISTINCT (amount, currency)
BEGIN; CREATE UNIQUE INDEX ON offers (currency) NULLS NOT DISTINCT WHERE id <> 4
ROLLBACK
CREATE UNIQUE INDEX offers_partial ON offers (lower(currency) DESC) INCLUDE (amount) NULLS NOT DISTINCT WHERE id > 6
INSERT INTO offers VALUES (0, 20, NULL, 1, 20), (21, 21, NULL, 2, 21) ON CONFLICT (lower(currency)) WHERE id > 6 DO UPDATE SET amount = 99 RETURNING *
SELECT pg_get_indexdef(indexrelid), indnullsnotdistinct FROM pg_index WHERE indrelid = 'offers'::regclass ORDER BY indexrelid::regclass::text COLLATE "C"
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'offers'::regclass AND contype = 'u' ORDER BY conname
SELECT constraint_name, nulls_distinct FROM information_schema.table_constraints WHERE table_name = 'offers' AND constraint_type <> 'CHECK' ORDER BY 1
ALTER TABLE offers ALTER code TYPE text
DELETE FROM offers WHERE code IS NULL; INSERT INTO offers VALUES (-1, 30, 'x', 1, NULL)
INSERT INTO offers VALUES (-2, 31, 'y', 1, NULL)
CREATE TABLE offer_notes (code text REFERENCES offers (code) ON DELETE CASCADE); INSERT INTO offer_notes VALUES (NULL), ('1')
SELECT id FROM offers WHERE code IS NULL FOR KEY SHARE
DELETE FROM offers WHERE id <= 1; TABLE offer_notes
SELECT * FROM offers ORDER BY variant, currency
