"""docs/migration.md: `check` lists what Ordex cannot take, and a partitioned table becomes one table.

Two columns are NOT NULL in only one partition, one of them NOT VALID.
Expected: check names both, as it does a CHECK of one partition.
Actual: check names neither.
--control uses CHECK constraints.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    definition = "CHECK ({} IS NOT NULL)" if IS_CONTROL else "NOT NULL {}"
    source.connect().execute(f"""CREATE TABLE events (id int PRIMARY KEY, author text, title text) PARTITION BY RANGE (id);
        CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE new_events PARTITION OF events DEFAULT;
        ALTER TABLE new_events ADD CONSTRAINT has_author {definition.format("author")} NOT VALID, ADD CONSTRAINT has_title {definition.format("title")}""")
    result = cluster.run_ordex("migrate", "check", "--source", source.dsns[0], "--dsn", cluster.dsns[0], timeout=100)
    print(result.stdout + result.stderr)
    omitted_names = [name for name in ("author", "title") if name not in result.stdout + result.stderr]
finish(not omitted_names, f"check does not name the constraints of {omitted_names}")
