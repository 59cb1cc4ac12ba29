"""Queries give PostgreSQL's results and SQLSTATEs.

Actual: 42803 if a subquery in GROUP BY and its repetition in the select list qualify a table differently. --control spells both alike.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, kind int);
INSERT INTO items VALUES (1, 1), (2, 0);
SELECT (SELECT max(id) FROM {"items" if IS_CONTROL else "public.items"} other WHERE other.kind = items.kind), count(*) FROM items
    GROUP BY (SELECT max(id) FROM items other WHERE other.kind = items.kind) ORDER BY 1;
""", gateway_count=1)
