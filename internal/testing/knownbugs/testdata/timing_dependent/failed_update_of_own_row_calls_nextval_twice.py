"""docs/sql.md: a statement gives PostgreSQL's results, and restarts only if it meets a changed row.

A transaction updates a row twice, while another commits a change of a different row. The second update calls nextval and fails a CHECK.
Expected: currval is 1, as in PostgreSQL.
Actual: the update runs twice, so currval is 2.
--control omits the first update.
"""
from harness import *


def count_calls(server):
    session, other = server.connect(), server.connect()
    session.execute("CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v < 5)); INSERT INTO t VALUES (1, 0), (2, 0)")
    session.execute("BEGIN")
    if not IS_CONTROL:
        session.execute("UPDATE t SET v = 3 WHERE id = 1")
    other.execute("UPDATE t SET v = 1 WHERE id = 2")
    assert get_outcome(session, "UPDATE t SET v = 10 + nextval('s') WHERE id = 1") == "ERROR 23514"
    session.execute("ROLLBACK")
    return session.execute("SELECT currval('s')").fetchone()[0]


with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    actual, expected = count_calls(cluster), count_calls(postgres)
finish(actual == expected, f"currval is {actual}, expected {expected}")
