"""docs/settings.md: a statement that exceeds its budget continues in a temporary file.

A query merges the scans of 200 prefixes of an index.
Expected: its rows.
Actual: 53200, since each prefix holds a position and a reply at once.
--control uses 20 prefixes.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("""CREATE TABLE posts (author_id int, id int, PRIMARY KEY (author_id, id));
        INSERT INTO posts SELECT i % 200, i FROM generate_series(1, 20000) i""")
    connection.execute("ANALYZE posts")
    connection.execute("SET ordex.query_memory_budget = '64kB'")
    author_ids = ", ".join(map(str, range(1, 21 if IS_CONTROL else 201)))
    outcome = get_outcome(connection, f"SELECT id FROM posts WHERE author_id IN ({author_ids}) ORDER BY id LIMIT 3")
finish(outcome == [(1,), (2,), (3,)], f"the query gave {outcome}")
