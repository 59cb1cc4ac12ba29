"""A CHECK or default of d01c3c0 keeps its results after an upgrade.

Both call concat_ws with a separator of type char(n). ORDEX_OLD is the binary of d01c3c0.
Expected: a stored row can be updated, and the default gives the same value.
Actual: each UPDATE of the row gives 23514, and the default has lost its spaces. --control has a separator of type varchar(n).
"""
from harness import *

TYPE = "varchar(2)" if IS_CONTROL else "char(2)"
PROBES = ("UPDATE people SET visits = visits + 1", "INSERT INTO labels DEFAULT VALUES RETURNING label")
with Cluster(gateway_count=1, binary=os.environ["ORDEX_OLD"], flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    with cluster.connect() as connection:
        connection.execute(f"""CREATE TABLE people (separator {TYPE}, last text, first text, name text, visits int,
                CHECK (name = concat_ws(separator, last, first)));
            INSERT INTO people VALUES (', ', 'Doe', 'Jane', 'Doe, Jane', 0);
            CREATE TABLE labels (label text DEFAULT concat_ws(', '::{TYPE}, 'a', 'b'))""")
        expected = [get_outcome(connection, probe) for probe in PROBES]
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    actual = [get_outcome(cluster.connect(), probe) for probe in PROBES]
finish(actual == expected, f"d01c3c0 gave {expected}, and the new build gives {actual}")
