"""A cast of int2vector to int2[] keeps its lower bound of 0.

Expected: PostgreSQL's output. Actual: the array prints without its bounds.
--control takes the subscript of the cast directly.
"""
from harness import *

compare_with_postgres("CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b));" + (
    "SELECT (indkey::int2[])[0] FROM pg_index WHERE indrelid = 'pairs'::regclass" if IS_CONTROL else
    "SELECT keys[0], keys FROM (SELECT indkey::int2[] AS keys FROM pg_index WHERE indrelid = 'pairs'::regclass) indexes"))
