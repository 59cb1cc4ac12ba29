"""Rows that cdcf252 stored can be updated after an upgrade, and a successful dump can be restored.

A CHECK matches under COLLATE "C" with a non-ASCII pattern from a column.
Expected: the UPDATE and the restore succeed. Actual: both give 0A000, although the dump exits with 0 and no warning.
--control has a constant pattern.
"""
from harness import *

PATTERN = "'é'" if IS_CONTROL else "pattern"
with Cluster(gateway_count=1, binary=os.environ["ORDEX_RELEASED"]) as cluster, Cluster(gateway_count=1) as target:
    cluster.connect().execute(f"""CREATE TABLE items (code text, pattern text, visits int, CHECK (code COLLATE "C" ~* {PATTERN}))""")
    cluster.connect().execute("INSERT INTO items VALUES ('é', 'é', 0)")
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.flags.append("--store-flag=--memory-limit=1GiB")
    cluster.start()
    dump_path = cluster.directory / "dump.sql"
    cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", dump_path, check=True)
    actual = (get_outcome(cluster.connect(), "UPDATE items SET visits = 1"),
              target.run_ordex("restore", "--dsn", target.dsns[0], "--file", dump_path).returncode)
finish(actual == ("UPDATE 1", 0), f"the outcome of the UPDATE and the exit code of the restore are {actual}")
