"""A statement inserts a child, and a write in its WITH clause that nothing reads changes the parent's key.

Expected: 23503. Actual: the cascade also changes the new child, as after two separate statements.
"""
from harness import IS_CONTROL, compare_with_postgres

compare_with_postgres(f"""
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (parent_id int REFERENCES parents ON UPDATE CASCADE);
INSERT INTO parents VALUES (1), (2);
WITH moved AS (UPDATE parents SET id = 3 WHERE id = {2 if IS_CONTROL else 1}) INSERT INTO children VALUES (1);
TABLE children;
""")
