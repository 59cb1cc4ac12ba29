"""pg_attribute.attndims is 1 for an array column. drizzle-kit pull appends .array() that many times.

Expected, as on PostgreSQL: 1. Actual: 0, so the generated schema declares a scalar column.
--control declares a scalar column.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE posts (id int PRIMARY KEY, tags text{"" if IS_CONTROL else "[]"});
SELECT attname, attndims FROM pg_attribute WHERE attrelid = 'posts'::regclass AND attnum > 0 ORDER BY attnum;
""", gateway_count=1)
