"""docs/migration.md: the next `start` copies the password of a role that `cancel` has kept again.

Release 0.4 starts and cancels a migration. The role's password then changes in the source, and the current release migrates again.
Expected: the former password is refused.
Actual: it is accepted, since `start --skip-unsupported` goes on after its finding.
--control cancels with the current release.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    cluster.binary = os.environ["ORDEX_PREVIOUS"]
    process = start_migration(cluster, source, "CREATE ROLE app LOGIN PASSWORD 'former'; CREATE TABLE orders (id int PRIMARY KEY)")
    process.terminate()
    process.wait()
    cluster.binary = os.environ["ORDEX" if IS_CONTROL else "ORDEX_PREVIOUS"]
    wait_until(lambda: run_migrate(cluster, source, "cancel", must_succeed=False) == 0, 30, "migrate cancel")
    cluster.binary = os.environ["ORDEX"]
    (cluster.directory / "migrate-start.log").unlink()
    start_migration(cluster, source, "ALTER ROLE app PASSWORD 'current'")
    run_migrate(cluster, source, "cutover")
    is_accepted = False
    with contextlib.suppress(psycopg.OperationalError), cluster.connect(user="app", password="former"):
        is_accepted = True
finish(not is_accepted, f"the former password is accepted: {is_accepted}")
