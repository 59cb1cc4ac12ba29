"""docs/migration.md: roles are copied with their passwords.

A migrated role owns an object in Ordex, so `migrate cancel` keeps it. Its password then changes in the source, and a new migration ends.
Expected: the former password is refused.
Actual: it is accepted, and `start` prints only a note.
--control gives the role no object.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    process = start_migration(cluster, source, "CREATE ROLE app LOGIN PASSWORD 'former'; CREATE TABLE orders (id int PRIMARY KEY)")
    if not IS_CONTROL:
        cluster.connect().execute("CREATE SCHEMA scratch AUTHORIZATION app")
    process.terminate()
    process.wait()
    wait_until(lambda: run_migrate(cluster, source, "cancel", must_succeed=False) == 0, 120, "migrate cancel")
    (cluster.directory / "migrate-start.log").unlink()
    start_migration(cluster, source, "ALTER ROLE app PASSWORD 'current'")
    run_migrate(cluster, source, "cutover")
    is_accepted = False
    with contextlib.suppress(psycopg.OperationalError), cluster.connect(user="app", password="former"):
        is_accepted = True
finish(not is_accepted, f"the former password is accepted: {is_accepted}")
