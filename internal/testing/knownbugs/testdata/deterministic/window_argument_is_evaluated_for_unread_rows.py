"""First_value evaluates its argument only for the first row of a frame.

Expected: PostgreSQL's rows. Actual: 22012 from the second row. --control has no row of size 0.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, size int);
INSERT INTO items VALUES (1, 5), (2, {1 if IS_CONTROL else 0});
SELECT id, first_value(10 / size) OVER (ORDER BY id) FROM items ORDER BY id;
""")
