"""docs/sql.md: grouping sets give PostgreSQL's result.

Two keys of a ROLLUP are equal after constants are folded, NOT is merged or COLLATE is removed.
Expected: as in PostgreSQL, the second key is NULL in the subtotal of the first.
Actual: they become one key, so the detail row is repeated in place of the subtotal.
--control uses keys that stay different.
"""
from harness import *

key_pairs = [
    "amount / 100, amount / (5 * 10)", "amount > 1, NOT amount <= 2", "region, lower(region)",
] if IS_CONTROL else [
    "amount / 100, amount / (10 * 10)", "amount > 1, NOT amount <= 1", 'region, region COLLATE "C"',
]
compare_with_postgres("""
CREATE TABLE sales (amount int, region text);
INSERT INTO sales VALUES (120, 'a'), (0, 'b');
""" + "".join(f"SELECT {keys}, count(*) FROM sales GROUP BY ROLLUP ({keys}) ORDER BY 1, 2, 3;\n" for keys in key_pairs))
