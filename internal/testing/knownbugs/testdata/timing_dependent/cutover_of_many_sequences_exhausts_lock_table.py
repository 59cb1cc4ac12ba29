"""docs/migration.md: `check` lists what a migration cannot take, and a superuser's cutover ends `nextval` in the source.

The source has more sequences than half of its lock table: 8,000 with PostgreSQL's defaults, and fewer with the small table here.
Expected: the cutover succeeds.
Actual: it fails with 53200 each time, after the source has begun to refuse writes. Its sequences give the same values as Ordex.
--control keeps the default size of the lock table.
"""
from migration_support import *

SEQUENCE_COUNT = 1200
SETTINGS = [] if IS_CONTROL else ["--max_locks_per_transaction=10", "--max_connections=30", "--shared_buffers=16MB"]


class SmallPostgres(Postgres):
    def spawn(self, command, **options):
        return super().spawn(command + SETTINGS, **options)


with Cluster(gateway_count=1) as cluster, SmallPostgres() as source:
    connection = source.connect()
    for index in range(SEQUENCE_COUNT):
        connection.execute(f"CREATE SEQUENCE numbers_{index}")
    start_migration(cluster, source, "CREATE TABLE orders (id int PRIMARY KEY)")
    status = run_migrate(cluster, source, "cutover", must_succeed=False)
    outcomes = [get_outcome(connection, sql) for sql in ("INSERT INTO orders VALUES (1)", "SELECT nextval('numbers_0')")]
finish(status == 0, f"the cutover exited with {status}; an insert and nextval in the source then gave {outcomes}")
