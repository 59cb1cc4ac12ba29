"""first_value evaluates its argument only for the first row of a frame, also if that is volatile or a subquery over a LIMIT computes it.

Expected: PostgreSQL's rows. Actual: 22012 from the second row. --control has no row of size 0.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, size int);
INSERT INTO items VALUES (1, 5), (2, {1 if IS_CONTROL else 0});
SELECT id, first_value(ratio) OVER (ORDER BY id) FROM (SELECT id, 10 / size AS ratio FROM (TABLE items LIMIT 9) page) ratios ORDER BY id;
SELECT id, first_value(10 / size + 0 * random()) OVER (ORDER BY id) FROM items ORDER BY id;
""")
