"""A forward setval still makes a serial column repeat IDs if its transaction has changed the sequence's type or owner.

Actual: every statement succeeds, and IDs are stored twice.
With --control the transaction only calls setval. With --postgres the script runs on PostgreSQL.
"""
import sys
import threading

from harness import IS_CONTROL, Cluster, Postgres, finish, get_outcome

CHANGES = ["ALTER SEQUENCE events_id_seq AS bigint", "ALTER SEQUENCE events_id_seq OWNED BY NONE"]
INSERT = "INSERT INTO events (amount) SELECT generate_series(1, 3000)"
duplicate_counts = []
with (Postgres if "--postgres" in sys.argv else Cluster)() as server:
    migration, application = server.connect(0), server.connect(1)
    for change in CHANGES:
        migration.execute("DROP TABLE IF EXISTS events; DROP SEQUENCE IF EXISTS events_id_seq; CREATE TABLE events (id serial, amount int)")
        application.execute(INSERT)
        migration.execute("BEGIN")
        if not IS_CONTROL:
            migration.execute(change)
        migration.execute("SELECT setval('events_id_seq', (SELECT max(id) + 100 FROM events))")
        writer = threading.Thread(target=lambda: print(change, "->", get_outcome(application, INSERT)))
        writer.start()
        writer.join(1)
        print(get_outcome(migration, "COMMIT"))
        writer.join()
        application.execute(INSERT)
        duplicate_counts.append(application.execute("SELECT count(*) - count(DISTINCT id) FROM events").fetchone()[0])
finish(not any(duplicate_counts), f"repeated IDs for each change: {duplicate_counts}")
