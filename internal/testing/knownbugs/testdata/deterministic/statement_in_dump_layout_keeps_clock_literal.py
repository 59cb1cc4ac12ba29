"""A 'now' in a statement that a user writes in psql gets its value when it is defined, as in PostgreSQL 18.

Actual: in the exact layout of a dump of release 0.2, it is read at each use. --control indents the column differently.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE events (
{"  " if IS_CONTROL else "    "}created_at timestamp with time zone DEFAULT ('now')
);
INSERT INTO events DEFAULT VALUES RETURNING created_at < now();
""", gateway_count=1)
