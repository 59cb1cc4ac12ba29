"""40001 follows only a conflict with another transaction or a fault, so a retry can succeed.

A single session prepares an INSERT in a transaction, changes the type of the column, and executes the INSERT again.
Expected, as in PostgreSQL: both rows are stored. Actual: 40001 in every attempt. --control prepares the INSERT before the transaction.
"""
from harness import *

PREPARE = "PREPARE add_payment AS INSERT INTO payments VALUES ($1);"
compare_with_postgres(f"""
CREATE TABLE payments (amount int);
{PREPARE + "BEGIN;" if IS_CONTROL else "BEGIN;" + PREPARE}
EXECUTE add_payment(1);
ALTER TABLE payments ALTER amount TYPE numeric;
EXECUTE add_payment(2);
COMMIT;
SELECT amount FROM payments ORDER BY 1;
""", gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"])
