"""docs/backup.md: a time that the clock has passed twice is refused.

The cluster is idle. Its clock steps forward by 5 s, a time is noted from the system clock, and all meta members are killed at once.
The clock is set back, the members restart, and a row is inserted.
Expected: a read at the noted time lacks the row, or gets 72000.
Actual: it has the row, since no process of the cluster has read the clock between the two steps.
--control takes the time from now(). The script depends on timing, and needs cc.
"""
import datetime

from clock_support import *

with SteppedClockCluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster:
    writer, reader, members = cluster.connect(), cluster.connect(), cluster.get_names("meta")
    writer.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    for row_count in range(3):
        time.sleep(2)
        cluster.set_clock_offset(5)
        noted_time = datetime.datetime.fromtimestamp(time.time() + 5, datetime.UTC).isoformat()
        if IS_CONTROL:
            noted_time, = writer.execute("SELECT now()::text").fetchone()
        for name in members:
            cluster.send_signal(name, signal.SIGKILL)
        cluster.set_clock_offset(0)
        for name in members:
            cluster.restart(name)
        writer.execute(f"INSERT INTO orders VALUES ({row_count})")
        wait_until(lambda: writer.execute("SELECT now() > %s::timestamptz + interval '1 s'", [noted_time]).fetchone()[0], 30, "the noted time")
        outcome = get_outcome(reader, f"SET ordex.read_time = '{noted_time}'")
        if outcome == "SET":
            outcome = get_outcome(reader, "SELECT count(*) FROM orders")
        if outcome not in ([(row_count,)], "ERROR 72000"):
            break
assert isinstance(outcome, list) or outcome == "ERROR 72000", outcome
finish(outcome in ([(row_count,)], "ERROR 72000"), f"the read gave {outcome}, expected {row_count} rows or 72000")
