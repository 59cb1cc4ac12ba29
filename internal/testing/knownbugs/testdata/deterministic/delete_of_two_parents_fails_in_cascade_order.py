"""Foreign key actions give PostgreSQL's outcome.

A child references two parents, the first with ON DELETE CASCADE. One DELETE removes both parents.
Expected: PostgreSQL runs all actions of one parent after the other, so the first parent's cascade deletes the child.
Actual: each constraint runs for all parents at once. The constraint that references the second parent still finds the child,
and gives 23001 (RESTRICT) or 23514 (SET NULL against a CHECK).
--control deletes the parents in two statements.
"""
from harness import *

script = ""
for name, action in (("restricted", "RESTRICT"), ("nulled", "SET NULL")):
    conditions = ["id = 1", "id = 2"] if IS_CONTROL else ["id IN (1, 2)"]
    script += f"""
CREATE TABLE {name}_users (id int PRIMARY KEY);
CREATE TABLE {name}_tasks (id int PRIMARY KEY,
    reviewer_id int REFERENCES {name}_users ON DELETE {action} CHECK (reviewer_id IS NOT NULL),
    owner_id int REFERENCES {name}_users ON DELETE CASCADE);
INSERT INTO {name}_users VALUES (1), (2);
INSERT INTO {name}_tasks VALUES (1, 2, 1);
{"".join(f"DELETE FROM {name}_users WHERE {condition};" for condition in conditions)}
SELECT (SELECT count(*) FROM {name}_users), (SELECT count(*) FROM {name}_tasks);
"""
compare_with_postgres(script, gateway_count=1, flags=["--store-flag=--memory-limit=256MiB"])
