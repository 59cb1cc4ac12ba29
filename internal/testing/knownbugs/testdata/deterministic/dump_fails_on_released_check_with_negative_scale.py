"""A database of d01c3c0 with a CHECK that casts to a negative scale can be dumped. With --control the scale is positive."""
import os

from harness import IS_CONTROL, Cluster, finish

with Cluster(binary=os.environ["ORDEX_OLD"], flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    cluster.connect().execute(f"CREATE TABLE prices (amount numeric CHECK (amount::numeric(5, {1 if IS_CONTROL else -1}) > 0))")
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    result = cluster.run_ordex("dump", "--dsn", cluster.dsns[0])
finish(result.returncode == 0, f"the dump ended with {result.stderr[-200:]!r}")
