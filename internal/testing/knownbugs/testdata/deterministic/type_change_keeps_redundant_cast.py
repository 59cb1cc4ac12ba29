"""docs/sql.md: PostgreSQL's results.

Constraints cast columns to their own types, which then change.
Expected: the casts are gone, as PostgreSQL does not store them.
Actual: they stay, so two larger values get 22003, and a later time is accepted.
--control has no casts.
"""
from harness import *

script = ""
for index, (old_type, condition, new_type, value) in enumerate([
    ("int", "> 0", "bigint", "5000000000"),
    ("numeric(8, 2)", "> 0", "numeric(12, 2)", "5000000000"),
    ("date", "<= '2020-01-02'", "timestamp", "'2020-01-02 12:00'"),
]):
    script += f"""CREATE TABLE table_{index} (value {old_type} CHECK (value{'' if IS_CONTROL else '::' + old_type} {condition}));
        ALTER TABLE table_{index} ALTER value TYPE {new_type}; INSERT INTO table_{index} VALUES ({value}); TABLE table_{index};"""
compare_with_postgres(script)
