"""docs/sql.md: the privilege functions give PostgreSQL's result.

Expected: 22023 for a privilege of another kind of object and for an unknown one beside a valid one, and 42809 for has_sequence_privilege of a table.
Actual: each call returns a boolean.
--control passes valid arguments.
"""
from harness import *

calls = [
    "has_table_privilege('orders', 'SELECT, INSERT')",
    "has_schema_privilege('public', 'USAGE')",
    "has_sequence_privilege('orders_id_seq', 'USAGE')",
] if IS_CONTROL else [
    "has_table_privilege('orders', 'USAGE')",
    "has_schema_privilege('public', 'SELECT')",
    "has_sequence_privilege('orders_id_seq', 'INSERT')",
    "has_table_privilege('orders', 'SELECT, UNKNOWN')",
    "has_sequence_privilege('orders', 'USAGE')",
]
compare_with_postgres("CREATE TABLE orders (id serial PRIMARY KEY);\n" + "".join(f"SELECT {call};\n" for call in calls))
