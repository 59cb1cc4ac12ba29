"""docs/transactions.md: SKIP LOCKED takes the first available rows.

A claim of two jobs takes an advisory lock for each. It locks job 2, restarts since job 1 was deleted, and returns two newer jobs. Another worker scans the queue before the claim ends.
Expected: it skips only the jobs that the claim returns, as in PostgreSQL.
Actual: it also skips job 2, which nobody receives then.
--control takes no advisory lock for a job, so the claim returns job 2. Advisory locks order the statements.
"""
from harness import *

CONDITION = "true" if IS_CONTROL else "pg_try_advisory_xact_lock(100 + id)"
CLAIM = f"""WITH claimed AS MATERIALIZED (SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' AND {CONDITION} ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
SELECT id, pg_advisory_xact_lock(2) FROM claimed"""

with Postgres() if "--postgres" in sys.argv else Cluster(gateway_count=1) as server:
    worker, other = (server.connect(options="-c statement_timeout=30s") for _ in range(2))
    other.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    other.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    worker.execute("BEGIN")
    claim = start_waiting_statement(worker, CLAIM, other)
    other.execute("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (-2), (-1)")
    other.execute("SELECT pg_advisory_unlock(1)")
    wait_until(lambda: other.execute("SELECT FROM pg_locks WHERE NOT granted AND objid = 2").rowcount, 30, "the wait for advisory lock 2")
    skipped_ids = {job_id for job_id, in other.execute("SELECT id FROM jobs")} - {job_id for job_id, in other.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")}
    other.execute("SELECT pg_advisory_unlock(2)")
    claimed_ids = {job_id for job_id, _ in claim.result()}
finish(skipped_ids <= claimed_ids, f"the other worker skipped {sorted(skipped_ids)}, and the claim returned {sorted(claimed_ids)}")
