"""docs/backup.md: PostgreSQL accepts a dump, or `dump` names the objects that it refuses.

An index has a cast of an array to text, which only Ordex takes as immutable.
Expected: `dump` names the index.
Actual: it names nothing, and PostgreSQL gives 42P17.
--control casts an integer.
"""
from harness import *

with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    database = cluster.connect()
    database.execute("CREATE TABLE items (id int, tags text[])")
    get_outcome(database, f"CREATE UNIQUE INDEX items_text ON items (({'id' if IS_CONTROL else 'tags'}::text))")
    dump = cluster.run_ordex("dump", "--dsn", cluster.dsns[0], check=True)
    output = postgres.run_psql(dump.stdout)
finish("ERROR" not in output or "items_text" in dump.stderr, f"psql printed {output.strip()!r}")
