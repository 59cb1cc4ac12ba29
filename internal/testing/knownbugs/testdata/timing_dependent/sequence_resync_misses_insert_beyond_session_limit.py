"""`ALTER SEQUENCE ... RESTART` and `setval(max(id))` in one transaction do not repeat the ID of an open insert.

A gateway has 2,000 sessions in a transaction, and one more with an open insert. A migration on the other gateway resynchronizes the sequence.
Expected, as on PostgreSQL: the migration waits for the inserter, or one of them fails.
Actual: both commit, and the next insert repeats the ID.
With --control there are 900 other sessions.
"""
import resource
from concurrent.futures import ThreadPoolExecutor, wait

from psycopg.pq import PGconn

from harness import IS_CONTROL, Cluster, finish, get_outcome

MIGRATION = "BEGIN; ALTER SEQUENCE items_id_seq RESTART; SELECT setval('items_id_seq', (SELECT max(id) FROM items)); COMMIT"

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster() as cluster, ThreadPoolExecutor(8) as executor:
    migrator, inserter = cluster.connect(0), cluster.connect(1)
    # psycopg's own waits fail on high file descriptors.
    others = list(executor.map(lambda _: PGconn.connect(cluster.dsns[1].encode()), range(900 if IS_CONTROL else 2000)))
    migrator.execute("CREATE TABLE items (id serial)")
    inserter.execute("INSERT INTO items DEFAULT VALUES")
    for other in others:
        assert other.exec_(b"BEGIN").command_status == b"BEGIN"
    inserter.execute("BEGIN; INSERT INTO items DEFAULT VALUES")
    migration = executor.submit(get_outcome, migrator, MIGRATION)
    wait([migration], timeout=3)
    outcomes = [get_outcome(inserter, "SELECT 1"), get_outcome(inserter, "COMMIT"), migration.result()]
    inserter.execute("INSERT INTO items DEFAULT VALUES")
    ids = [row[0] for row in inserter.execute("SELECT id FROM items ORDER BY id")]
finish(len(ids) == len(set(ids)), f"the IDs are {ids} after {outcomes}")
