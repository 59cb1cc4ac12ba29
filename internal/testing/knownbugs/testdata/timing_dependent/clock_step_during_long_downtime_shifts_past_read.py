"""docs/backup.md: a time that the clock has passed twice is refused.

All meta members are down for 70 s, and a time is noted after 5 s. The clock is set back by 140 s, the members restart, and a row is inserted.
Expected: a read at the noted time lacks the row, or gets 72000.
Actual: it has the row, since meta records only the last minute of the period that the other nodes report.
--control has a downtime of 30 s. The script depends on timing, and needs cc.
"""
import datetime

from clock_support import *

DOWNTIME_SECONDS, NOTED_SECONDS, STEP_SECONDS = 30 if IS_CONTROL else 70, 5, 140

with SteppedClockCluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster:
    database = cluster.connect()
    database.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    time.sleep(3)
    for name in cluster.get_names("meta"):
        cluster.kill(name)
    noted_time = datetime.datetime.fromtimestamp(time.time() + NOTED_SECONDS, datetime.UTC)
    time.sleep(DOWNTIME_SECONDS)
    cluster.set_clock_offset(-STEP_SECONDS)
    for name in cluster.get_names("meta"):
        cluster.restart(name)
    database.execute("INSERT INTO orders VALUES (1)")
    time.sleep(3)
    # Small forward steps shorten the wait for the noted time. Each commit records one.
    for offset_seconds in range(-STEP_SECONDS, 1, 20):
        cluster.set_clock_offset(offset_seconds)
        database.execute("UPDATE orders SET id = id + 1")
    outcome = cluster.run_psql(f"SET ordex.read_time = '{noted_time}';\nSELECT count(*) FROM orders")
finish(outcome != "1\n", f"the read gave {outcome!r}, expected 0 rows or 72000")
