CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)
-- A query string is one implicit transaction.
INSERT INTO accounts VALUES (1, 10); INSERT INTO accounts VALUES (1, 20)
SELECT * FROM accounts
INSERT INTO accounts VALUES (1, 10); SELECT * FROM accounts; UPDATE accounts SET balance = 11; SELECT * FROM accounts
INSERT INTO accounts VALUES (2, 20); COMMIT; INSERT INTO accounts VALUES (3, 30); SELECT 1 / 0
INSERT INTO accounts VALUES (4, 40); BEGIN; INSERT INTO accounts VALUES (5, 50)
ROLLBACK
SELECT * FROM accounts ORDER BY id
-- A failed block accepts only its end.
BEGIN
DELETE FROM accounts
SELECT count(*) FROM accounts
SELEC
SELECT 1
SHOW TimeZone
;
COMMIT
SELECT count(*) FROM accounts
BEGIN ISOLATION LEVEL REPEATABLE READ
BEGIN
INSERT INTO accounts VALUES (2, 0)
END
COMMIT
ROLLBACK
START TRANSACTION READ ONLY
SHOW transaction_read_only
SELECT * FROM accounts WHERE id = 1
UPDATE accounts SET balance = 0
ABORT
SHOW transaction_read_only
SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
DELETE FROM accounts
CREATE TABLE refused (id int)
SELECT * FROM accounts FOR UPDATE
BEGIN READ WRITE; UPDATE accounts SET balance = balance + 1 WHERE id = 2 RETURNING *; COMMIT
RESET default_transaction_read_only
BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE; UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT
SELECT * FROM accounts ORDER BY id
BEGIN; SELECT now() = transaction_timestamp(), statement_timestamp() >= now(); COMMIT
SELECT FROM accounts
SELECT $1::int
