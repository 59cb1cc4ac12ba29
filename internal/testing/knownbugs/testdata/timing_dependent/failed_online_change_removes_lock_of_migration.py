"""docs/clients.md: other changes of a locked table wait, and do not fail the migration that holds the lock.

A migration locks `items` while a standalone ADD CHECK is checking its rows. The ADD CHECK then waits to publish its constraint,
and ends with lock_timeout. Expected, as on PostgreSQL: the migration commits.
Actual: the removal of the pending constraint does not wait, and the migration's commit gives 40001.
With --control the ADD CHECK has no lock_timeout.
"""
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, finish, get_outcome, wait_until

with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    migrator, builder = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    builder.execute(f"SET lock_timeout = {0 if IS_CONTROL else 500}")
    # The paused stores stand for a long scan.
    for name in cluster.get_names("store"):
        cluster.send_signal(name, signal.SIGSTOP)
    build = executor.submit(get_outcome, builder, "ALTER TABLE items ADD CHECK (id > 0)")
    wait_until(lambda: get_outcome(migrator, "SELECT relchecks FROM pg_class WHERE relname = 'items'") == [(1,)], 10, "the pending constraint")
    migrator.execute("BEGIN; ALTER TABLE items ADD note text")
    for name in cluster.get_names("store"):
        cluster.send_signal(name, signal.SIGCONT)
    wait([build], timeout=4)
    outcome = get_outcome(migrator, "COMMIT")
    finish(outcome == "COMMIT", f"the migration's commit gave {outcome}, and the ADD CHECK {build.result()}")
