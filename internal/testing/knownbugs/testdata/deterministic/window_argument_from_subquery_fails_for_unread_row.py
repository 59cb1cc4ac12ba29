"""first_value evaluates its argument only for the first row of a frame, also if a subquery in FROM computes it.

Expected: PostgreSQL's rows. Actual: 22012 from the second row. --control has no row of size 0.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, size int);
INSERT INTO items VALUES (1, 5), (2, {1 if IS_CONTROL else 0});
SELECT id, first_value(ratio) OVER (ORDER BY id) FROM (SELECT id, 10 / size AS ratio FROM items) ratios ORDER BY id;
""")
