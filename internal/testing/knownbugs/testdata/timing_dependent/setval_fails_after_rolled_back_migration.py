"""REPEATABLE READ gives 40001 on a conflict, and a migration that was rolled back is none.

A transaction takes its snapshot while another session has an open ALTER TABLE, which is then rolled back. The transaction
resynchronizes both sequences of the table.
Expected, as on PostgreSQL and d01c3c0: both setval calls succeed.
Actual: the second gives 40001, since the first has changed the table's version.
With --control the snapshot is taken after the rollback.
"""
import time

from harness import IS_CONTROL, Cluster, finish, get_outcome

with Cluster() as cluster:
    migrator, loader = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE items (id serial, position serial); INSERT INTO items DEFAULT VALUES")
    migrator.execute("BEGIN; ALTER TABLE items ADD note text")
    if not IS_CONTROL:
        loader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items")
    migrator.execute("ROLLBACK")
    time.sleep(1)
    if IS_CONTROL:
        loader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items")
    outcomes = [get_outcome(loader, f"SELECT setval('items_{column}_seq', (SELECT max({column}) FROM items))") for column in ("id", "position")]
finish(outcomes == [[(1,)]] * 2, f"the setval calls gave {outcomes}")
