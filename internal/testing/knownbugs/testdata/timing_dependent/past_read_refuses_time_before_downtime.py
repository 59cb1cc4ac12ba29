"""docs/backup.md: if meta is down for over a minute, a read at a time in that gap gives 72000. Earlier times are readable.

An idle cluster loses all meta members for 65 s.
Expected: reads at times of the last seconds before the crash find the row, as a restore does.
Actual: they give 72000.
--control restarts meta after 5 s.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    read_times = []
    for _ in range(5):
        time.sleep(1)
        read_times.append(connection.execute("SELECT clock_timestamp()::text").fetchone()[0])
    time.sleep(0.5)
    for name in cluster.get_names("meta"):
        cluster.send_signal(name, signal.SIGKILL)
    time.sleep(5 if IS_CONTROL else 65)
    for name in cluster.get_names("meta"):
        cluster.restart(name)
    cluster.wait_until_healthy()
    wait_until(lambda: get_outcome(connection, "INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING").startswith("INSERT"), 30, "a commit")
    actual = []
    for read_time in read_times:
        connection.execute(f"SET ordex.read_time = '{read_time}'")
        actual.append(get_outcome(connection, "TABLE orders"))
finish(actual == [[(1,)]] * len(read_times), f"the reads gave {actual}, expected the first row each time")
