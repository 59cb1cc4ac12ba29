"""docs/backup.md: a standby has the schema changes of its primary.

A standby of release 0.4 follows a primary of this build, and is then upgraded and promoted.
Expected: its table has the primary's definition.
Actual: it lacks PRIMARY KEY ... INCLUDE and read_only.
--control runs the standby with this build from the start.
"""
from harness import *

FLAGS = ["--store-flag=--memory-limit=1GiB"]
with Cluster(gateway_count=1) as primary, Cluster(gateway_count=1, flags=FLAGS, binary=None if IS_CONTROL else os.environ["ORDEX_PREVIOUS"]) as standby:
    location = primary.directory / "archive"
    primary.run_ordex("backup", "--dsn", primary.dsns[0], "--to", location, "--continuous", check=True)
    standby.run_ordex("restore", "--dsn", standby.dsns[0], "--from", location, "--follow", check=True)
    primary.connect().execute("CREATE TABLE items (id int, name text, PRIMARY KEY (id) INCLUDE (name)); ALTER TABLE items SET (read_only = on)")
    wait_until(lambda: get_outcome(standby.connect(), "TABLE items") == [] or standby.get_status()["warnings"], 60, "the standby")
    standby.stop()
    standby.binary = primary.binary
    standby.start()
    wait_until(lambda: standby.run_admin("upgrade").returncode == 0, 60, "the upgrade")
    standby.run_admin("promote", check=True)
    script = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'items_pkey'; INSERT INTO items VALUES (1, 'a');"
    expected, actual = primary.run_psql(script), standby.run_psql(script)
finish(actual == expected, f"the primary gives {expected!r}, and the promoted standby {actual!r}")
