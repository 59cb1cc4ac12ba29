"""A locking subquery under a LIMIT locks about the rows that PostgreSQL locks.

Actual: it locks all its rows as a correlated WITH query with two uses. --control has no correlation.
"""
from harness import *

JOBS = "SELECT id FROM jobs WHERE id > {} ORDER BY id FOR UPDATE SKIP LOCKED"
QUERY = f"SELECT (WITH j AS ({JOBS.format(0 if IS_CONTROL else 'i')}) SELECT (TABLE j LIMIT 1) + (TABLE j LIMIT 1)) FROM generate_series(0, 1) i"

with Cluster(gateway_count=1) as cluster:
    holder, observer = cluster.connect(), cluster.connect()
    holder.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 100)")
    holder.execute("BEGIN; " + QUERY)
    lock_count = 100 - len(observer.execute(JOBS.format(0)).fetchall())
    finish(lock_count <= 2, f"locked rows: {lock_count}, expected at most 2")
