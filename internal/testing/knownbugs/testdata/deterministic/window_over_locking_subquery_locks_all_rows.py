"""A locking subquery under a LIMIT locks about the rows that PostgreSQL locks.

Actual: it locks all its rows below a window function, and as a correlated WITH query with two uses. --control has neither.
"""
from harness import *

JOBS = "SELECT id FROM jobs WHERE id > {} ORDER BY id FOR UPDATE SKIP LOCKED"
QUERIES = [f"SELECT id FROM ({JOBS.format(0)}) j LIMIT 1"] if IS_CONTROL else [
    f"SELECT id, row_number() OVER () FROM ({JOBS.format(0)}) j LIMIT 1",
    f"SELECT (WITH j AS ({JOBS.format('i')}) SELECT (TABLE j LIMIT 1) + (TABLE j LIMIT 1)) FROM generate_series(0, 1) i",
]

with Cluster(gateway_count=1) as cluster:
    holder, observer = cluster.connect(), cluster.connect()
    holder.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 100)")
    lock_counts = []
    for query in QUERIES:
        holder.execute("BEGIN; " + query)
        lock_counts.append(100 - len(observer.execute(JOBS.format(0)).fetchall()))
        holder.execute("ROLLBACK")
    finish(max(lock_counts) <= 2, f"locked rows: {lock_counts}, expected at most 2")
