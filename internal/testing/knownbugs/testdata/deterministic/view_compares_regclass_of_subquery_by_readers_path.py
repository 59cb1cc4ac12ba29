"""A view gives the same rows under every search_path.

The view compares a subquery's regclass column with names. Expected, as in PostgreSQL: 2 under both paths.
Actual: 0 under a path without public. --control has the cast in the comparison itself.
"""
from harness import *

SOURCE = "pg_index WHERE indrelid::regclass" if IS_CONTROL else "(SELECT indrelid::regclass AS name FROM pg_index) indexes WHERE name"
compare_with_postgres(f"""
CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY); CREATE SCHEMA tenant;
CREATE VIEW index_count AS SELECT count(*) FROM {SOURCE} IN ('orders', 'items');
TABLE index_count;
SET search_path = tenant;
TABLE public.index_count;
""", gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"])
