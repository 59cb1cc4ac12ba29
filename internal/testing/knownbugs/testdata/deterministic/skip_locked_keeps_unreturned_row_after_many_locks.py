"""docs/transactions.md: SKIP LOCKED takes the first available rows.

A worker that has 17,000 row locks claims two jobs. Meanwhile another consumes the first, and 200 more urgent ones arrive.
Expected: each job goes to that worker or to the next.
Actual: the statement restarts and returns urgent jobs, but keeps the logged lock of job 11, which the next worker skips.
--control takes no earlier locks. An advisory lock orders the statements.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    worker, other = cluster.connect(), cluster.connect()
    other.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(10, 14)")
    other.execute(f"CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, {1 if IS_CONTROL else 17000})")
    other.execute("SELECT pg_advisory_lock(1)")
    worker.execute("BEGIN; SELECT FROM items FOR UPDATE SKIP LOCKED")
    claim = start_waiting_statement(
        worker, "SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED", other)
    other.execute("DELETE FROM jobs WHERE id = 10; INSERT INTO jobs SELECT generate_series(-200, -1)")
    other.execute("SELECT pg_advisory_unlock(1)")
    received = claim.result() + get_outcome(other, "SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
    hidden = set(get_outcome(other, "SELECT id FROM jobs")) - set(received)
finish(not hidden, f"nobody has received the jobs {sorted(hidden)}")
