"""RESTART, or setval after ALTER SEQUENCE, in an open transaction gives no value that another session also gets.

Expected: as on PostgreSQL, the other session's INSERT waits for the commit, and all IDs differ.
Actual: it goes on with the old definition, reaches the new values, and both transactions commit them.
--control commits the change before any INSERT.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from harness import *

CHANGES = {
    "restarted": "ALTER SEQUENCE restarted_id_seq RESTART WITH 10",
    "assigned": "ALTER SEQUENCE assigned_id_seq CACHE 1; SELECT setval('assigned_id_seq', 10)",
}


def count_duplicates(server, table):
    insert = f"INSERT INTO {table} (note) SELECT 'b' FROM generate_series(1, %d)"
    with server.connect(0) as first, server.connect(1) as second, ThreadPoolExecutor(1) as executor:
        first.execute(f"CREATE TABLE {table} (id serial, note text)")
        first.execute(f"BEGIN; {CHANGES[table]}" + ("; COMMIT; BEGIN" if IS_CONTROL else ""))
        first.execute(insert % 1)
        other_insert = executor.submit(get_outcome, second, insert % 50)
        wait([other_insert], timeout=1)
        get_outcome(first, "COMMIT")
        other_insert.result(30)
        return first.execute(f"SELECT count(*) - count(DISTINCT id) FROM {table}").fetchone()[0]


with Cluster() as cluster, Postgres() as postgres:
    actual, expected = ({table: count_duplicates(server, table) for table in CHANGES} for server in (cluster, postgres))
finish(actual == expected, f"expected {expected} duplicate IDs, got {actual}")
