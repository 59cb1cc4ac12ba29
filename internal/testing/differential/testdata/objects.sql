-- Schemas, sequences, views and held cursors, also as prepared statements.
CREATE SCHEMA ledger;
CREATE SEQUENCE ledger.numbers START 10 INCREMENT 5;
CREATE TABLE ledger.accounts (id int, name text, region int);
CREATE TABLE ledger.entries (id bigint PRIMARY KEY DEFAULT nextval('ledger.numbers'), account_id int, amount numeric(8, 2));
INSERT INTO ledger.accounts SELECT i, 'account ' || i, nullif(i % 3, 0) FROM generate_series(1, 12) i;
ALTER TABLE ledger.accounts ADD PRIMARY KEY (id);
INSERT INTO ledger.entries (account_id, amount) SELECT nullif(i % 10, 0), i * 1.25 FROM generate_series(1, 200) i;
CREATE INDEX ON ledger.entries (account_id, id);
SELECT currval('ledger.numbers'), lastval(), (SELECT max(id) FROM ledger.entries);
SELECT setval($1::text, $2, $3); -- parameters: ledger.numbers|5000|false
SELECT nextval('ledger.numbers'), nextval('ledger.numbers') FROM ledger.accounts WHERE id < 3;
SELECT count(*) FROM (SELECT nextval('ledger.numbers') FROM ledger.accounts) unused;
SELECT CASE WHEN id = 1 THEN nextval('ledger.numbers') END FROM ledger.accounts ORDER BY id;
WITH drawn AS (SELECT nextval('ledger.numbers') AS n) SELECT a.n, b.n FROM drawn a, drawn b;
CREATE VIEW ledger.history AS SELECT e.*, a.name, 1 AS one FROM ledger.entries e LEFT JOIN ledger.accounts a ON a.id = e.account_id;
CREATE VIEW ledger.balances (account_id, balance) AS SELECT account_id, sum(amount) FILTER (WHERE NOT (amount < 5 OR amount > 200)) FROM ledger.history GROUP BY 1 HAVING count(*) > 1;
CREATE VIEW ledger.latest AS SELECT a.id, e.* FROM ledger.accounts a, LATERAL (SELECT amount FROM ledger.entries WHERE account_id = a.id ORDER BY id DESC LIMIT 2) e;
CREATE VIEW ledger.ranked AS SELECT id, account_id, rank() OVER w, -amount ^ 2 AS square FROM ledger.entries WINDOW w AS (PARTITION BY account_id ORDER BY amount DESC);
CREATE VIEW ledger.mixed AS (SELECT id, name FROM ledger.accounts ORDER BY id DESC LIMIT 3) UNION ALL (VALUES (0, 'none') EXCEPT SELECT 1, trim(' it''s '));
CREATE RECURSIVE VIEW ledger.steps (n) AS SELECT 1 UNION ALL SELECT n + 1 FROM steps WHERE n < 5;
CREATE VIEW ledger.drawn AS SELECT nextval('ledger.numbers') AS n FROM generate_series(-1, 1 + 1) WITH ORDINALITY;
SELECT * FROM ledger.history WHERE account_id = $1 AND id < $2 ORDER BY id DESC LIMIT 5; -- parameters: 3|800
SELECT a.id, h.one FROM ledger.accounts a LEFT JOIN ledger.history h ON h.account_id = a.id AND h.amount > 240 ORDER BY 1;
SELECT * FROM ledger.balances JOIN ledger.latest ON id = account_id WHERE balance > 1600 ORDER BY id, amount;
SELECT id, rank FROM ledger.ranked WHERE rank <= 2 AND id > 900 ORDER BY id;
SELECT * FROM ledger.mixed WHERE id IN (SELECT n * 2 FROM ledger.steps) OR name = 'none' ORDER BY 1;
SELECT to_json(b) FROM ledger.balances b WHERE account_id IS NULL;
SELECT n, n FROM ledger.drawn;
INSERT INTO ledger.accounts SELECT 100 + n FROM ledger.steps RETURNING *;
UPDATE ledger.history SET amount = 0; -- unsupported
DECLARE ledger_cursor CURSOR WITH HOLD FOR SELECT id FROM ledger.history WHERE account_id = $1 ORDER BY id; -- parameters: 4
DELETE FROM ledger.entries WHERE id IN (SELECT id FROM ledger.ranked WHERE rank > 1);
FETCH 3 FROM ledger_cursor;
CLOSE ledger_cursor;
DROP SCHEMA ledger CASCADE;

-- Forms that are valid in PostgreSQL are run or refused as unsupported.
CREATE VIEW ob_numbers AS SELECT 1 AS n;
ANALYZE ob_numbers;
ALTER TABLE ob_numbers ALTER n SET DEFAULT 1; -- unsupported
SELECT sum(n) OVER (ORDER BY n RANGE (SELECT 1) PRECEDING) FROM ob_numbers; -- unsupported
SELECT ARRAY['a'] COLLATE "C"; -- unsupported
DROP VIEW ob_numbers;
