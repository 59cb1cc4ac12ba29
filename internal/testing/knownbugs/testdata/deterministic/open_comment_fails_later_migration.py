"""A COMMENT in an open transaction does not fail a migration that starts later.

Expected, as on PostgreSQL, where the migration waits for the COMMENT: both commit.
Actual: the COMMENT commits a new version of the locked table, and the migration's commit gives 40001.
--control commits the COMMENT first.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from harness import *


def get_outcomes(server):
    with server.connect(0) as migration, server.connect(1) as other, ThreadPoolExecutor(1) as executor:
        migration.execute("CREATE TABLE items (id int PRIMARY KEY)")
        other.execute("BEGIN; COMMENT ON TABLE items IS 'a'" + "; COMMIT" * IS_CONTROL)
        pending = executor.submit(get_outcome, migration, "BEGIN; ALTER TABLE items ADD note text")
        wait([pending], timeout=2)
        outcome = get_outcome(other, "COMMIT")
        pending.result(30)
        return [outcome, get_outcome(migration, "COMMIT")]


with Cluster() as cluster, Postgres() as postgres:
    actual, expected = get_outcomes(cluster), get_outcomes(postgres)
finish(actual == expected, f"expected {expected}, got {actual}")
