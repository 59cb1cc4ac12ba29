"""At READ COMMITTED, a statement does not conflict with a transaction that ended before it began.

A migration restarts two sequences while another transaction has a value of one. That transaction commits. Later the migration
resynchronizes both sequences in one query with UNION ALL.
Expected, as on PostgreSQL and d01c3c0: two rows.
Actual: 40001, although the query's snapshot has every row.
With --control the other transaction commits before the restart.
"""
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, finish, get_outcome

with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    migrator, inserter = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE orders (id serial); CREATE TABLE items (id serial); INSERT INTO orders DEFAULT VALUES; INSERT INTO items VALUES (1)")
    inserter.execute("BEGIN; SELECT nextval('items_id_seq')" + "; COMMIT" * IS_CONTROL)
    restart = executor.submit(migrator.execute, "BEGIN; ALTER SEQUENCE orders_id_seq RESTART; ALTER SEQUENCE items_id_seq RESTART")
    wait([restart], timeout=3)
    inserter.execute("COMMIT")
    restart.result()
    time.sleep(1)
    outcome = get_outcome(migrator, " UNION ALL ".join(f"SELECT setval('{table}_id_seq', (SELECT max(id) FROM {table}))" for table in ("orders", "items")))
finish(outcome == [(1,), (1,)], f"the query gave {outcome}")
