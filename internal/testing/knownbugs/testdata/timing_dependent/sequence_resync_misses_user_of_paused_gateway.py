"""Sequence values are unique, also after faults.

A transaction has taken an ID with nextval, and its gateway is paused. A migration on the other gateway runs `ALTER SEQUENCE ... RESTART` and
`setval(max(id))`. The gateway resumes, and the transaction inserts its row and commits.
Expected: the migration waits, or one of them fails.
Actual: both commit, and the next insert repeats the ID.
With --control the gateway is not paused.
"""
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, finish, get_outcome

MIGRATION = "BEGIN; ALTER SEQUENCE items_id_seq RESTART; SELECT setval('items_id_seq', (SELECT max(id) FROM items)); COMMIT"

with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    migrator, inserter = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE items (id serial)")
    inserter.execute("INSERT INTO items DEFAULT VALUES")
    inserter.execute("BEGIN")
    item_id = inserter.execute("SELECT nextval('items_id_seq')").fetchone()[0]
    if not IS_CONTROL:
        cluster.send_signal("gateway-2", signal.SIGSTOP)
    migration = executor.submit(get_outcome, migrator, MIGRATION)
    wait([migration], timeout=3 if IS_CONTROL else 8)
    cluster.send_signal("gateway-2", signal.SIGCONT)
    outcomes = [get_outcome(inserter, "INSERT INTO items VALUES (%s)", [item_id]), get_outcome(inserter, "COMMIT"), migration.result()]
    inserter.execute("INSERT INTO items DEFAULT VALUES")
    ids = [row[0] for row in inserter.execute("SELECT id FROM items ORDER BY id")]
finish(len(ids) == len(set(ids)), f"the IDs are {ids} after {outcomes}")
