"""RETURNING is not evaluated for a row that ON CONFLICT DO NOTHING skips.

Expected: as on PostgreSQL, one row is inserted and returned. Actual: 22012 from the subquery of the second row, which conflicts with the first.
--control inserts the rows with two statements.
"""
from harness import *

CLAUSES = "ON CONFLICT DO NOTHING RETURNING (SELECT total / size FROM totals WHERE totals.id = items.id)"
compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, size int);
CREATE TABLE totals (id int PRIMARY KEY, total int);
INSERT INTO totals VALUES (1, 10);
INSERT INTO items VALUES (1, 5){f" {CLAUSES}; INSERT INTO items VALUES " if IS_CONTROL else ", "}(1, 0) {CLAUSES};
SELECT * FROM items;
""")
