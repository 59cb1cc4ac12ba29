BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE
ROLLBACK
BEGIN READ ONLY; SELECT set_config('transaction_read_only', 'off', true)
ROLLBACK
BEGIN READ ONLY; SAVEPOINT a; SET transaction_read_only = off
ROLLBACK
BEGIN READ ONLY; SET TRANSACTION READ WRITE; SELECT 1; SET TRANSACTION READ WRITE; SET TRANSACTION READ ONLY; COMMIT
BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
ROLLBACK
SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ
ROLLBACK
BEGIN; SET transaction_isolation = 'repeatable read'; RESET ALL; SHOW transaction_isolation; COMMIT; SHOW transaction_isolation
BEGIN ISOLATION LEVEL READ UNCOMMITTED; SHOW transaction_isolation; COMMIT
-- A new default applies from the next transaction on.
SET default_transaction_read_only = on; SET default_transaction_isolation = 'repeatable read'; SHOW transaction_read_only; SHOW transaction_isolation
BEGIN; SHOW transaction_isolation; SET default_transaction_read_only = off; CREATE TABLE refused (id int)
ROLLBACK
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE, NOT DEFERRABLE
SHOW transaction_isolation; SHOW transaction_read_only
