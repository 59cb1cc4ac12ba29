"""A cast of int2vector to int2[] keeps its lower bound of 0, also beside an ordinary array.

Expected: PostgreSQL's output. Actual: the array starts at 1 in a result that an ordinary array could also give,
and it equals an ordinary array with the same elements. --control starts with an ordinary array.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b));
SELECT (coalesce(keys, '{{}}'))[0], keys = '{{1,2}}'
FROM (SELECT {"indkey[0:1]" if IS_CONTROL else "indkey::int2[]"} AS keys FROM pg_index WHERE indrelid = 'pairs'::regclass) indexes;
""")
