"""docs/backup.md: PostgreSQL accepts a dump, or `dump` names the objects that it refuses.

The predicate of an index casts a constant of type text to an interval.
Expected: `dump` names the index.
Actual: it names nothing, and PostgreSQL gives 42P17.
--control casts an untyped literal.
"""
from harness import *

with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    database = cluster.connect()
    database.execute("CREATE TABLE items (id int, duration interval)")
    get_outcome(database, f"CREATE INDEX long_items ON items (id) WHERE duration > '1 day'{'' if IS_CONTROL else '::text'}::interval")
    dump = cluster.run_ordex("dump", "--dsn", cluster.dsns[0], check=True)
    output = postgres.run_psql(dump.stdout)
finish("ERROR" not in output or "long_items" in dump.stderr, f"psql printed {output.strip()!r}")
