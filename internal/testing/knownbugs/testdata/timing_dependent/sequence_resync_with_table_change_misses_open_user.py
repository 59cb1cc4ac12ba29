"""`ALTER SEQUENCE ... RESTART` and `setval(max(id))` do not repeat the ID of an open transaction, also beside `ALTER TABLE`.

A transaction has taken an ID with nextval, as Hibernate does, and inserts it 3 s later. Meanwhile a migration restarts the sequence,
adds a column and assigns the maximum.
Expected, as on PostgreSQL: the migration waits for that transaction, or one of them fails.
Actual: both commit, and the next insert repeats the ID.
With --control the migration adds no column.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, finish, get_outcome

MIGRATION = ("BEGIN; ALTER SEQUENCE items_id_seq RESTART; " + "ALTER TABLE items ADD note text; " * (not IS_CONTROL) +
             "SELECT setval('items_id_seq', (SELECT max(id) FROM items)); COMMIT")

with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    migrator, inserter = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE items (id serial)")
    inserter.execute("INSERT INTO items DEFAULT VALUES")
    inserter.execute("BEGIN")
    item_id = inserter.execute("SELECT nextval('items_id_seq')").fetchone()[0]
    migration = executor.submit(get_outcome, migrator, MIGRATION)
    wait([migration], timeout=3)
    outcomes = [get_outcome(inserter, f"INSERT INTO items (id) VALUES ({item_id})"), get_outcome(inserter, "COMMIT"), migration.result()]
    inserter.execute("INSERT INTO items DEFAULT VALUES")
    ids = [row[0] for row in inserter.execute("SELECT id FROM items ORDER BY id")]
finish(len(ids) == len(set(ids)), f"the IDs are {ids} after {outcomes}")
