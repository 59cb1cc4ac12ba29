"""Foreign key actions give PostgreSQL's outcome.

Each child references two parents, the first with ON DELETE CASCADE and the second with RESTRICT. One DELETE removes 2,000 parents.
Expected: the first parent's cascade deletes the child. Actual: 23001, since at most 2,048 actions are repeated row by row.
--control has 200 parents.
"""
from harness import *

COUNT = 200 if IS_CONTROL else 2000
compare_with_postgres(f"""
CREATE TABLE users (id int PRIMARY KEY);
CREATE TABLE tasks (reviewer_id int UNIQUE REFERENCES users ON DELETE RESTRICT, owner_id int UNIQUE REFERENCES users ON DELETE CASCADE);
INSERT INTO users SELECT generate_series(1, {COUNT});
INSERT INTO tasks SELECT n + 1, n FROM generate_series(1, {COUNT}, 2) n;
DELETE FROM users;
SELECT count(*) FROM users;
""")
