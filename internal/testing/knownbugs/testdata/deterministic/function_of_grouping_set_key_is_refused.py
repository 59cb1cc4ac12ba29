"""Queries give PostgreSQL's results and SQLSTATEs.

Actual: 0A000 if a set-returning function, or a WITH query that is evaluated once for two uses, reads a key of ROLLUP. --control has a plain GROUP BY.
"""
from harness import *

GROUPING = "kind" if IS_CONTROL else "ROLLUP (kind)"
compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, kind int);
INSERT INTO items VALUES (1, 1), (2, 0);
SELECT (SELECT count(*) FROM generate_series(1, kind)), count(*) FROM items GROUP BY {GROUPING} ORDER BY 1, 2;
SELECT (WITH w AS (SELECT kind AS value LIMIT 1) SELECT a.value + b.value FROM w a, w b), count(*) FROM items GROUP BY {GROUPING} ORDER BY 1, 2;
""", gateway_count=1)
