"""docs/backup.md: the times from a commit that a change of meta's leader interrupts to the election are refused.

All meta members are killed during commits, and are down for 124 s.
Expected: a read at 60.5 s into the downtime gets 72000.
Actual: it succeeds, and has the interrupted commits.
--control has a downtime of 66 s. The script depends on timing.
"""
import datetime

from harness import *

is_stopped = threading.Event()


def insert_rows(connection):
    while not is_stopped.is_set():
        get_outcome(connection, "INSERT INTO orders DEFAULT VALUES")


with Cluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster:
    cluster.connect().execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    for _ in range(16):
        threading.Thread(target=insert_rows, args=(cluster.connect(),), daemon=True).start()
    time.sleep(1)
    for name in cluster.get_names("meta"):
        cluster.send_signal(name, signal.SIGKILL)
    is_stopped.set()
    read_time = datetime.datetime.fromtimestamp(time.time() + 60.5, datetime.UTC).isoformat()
    time.sleep(66 if IS_CONTROL else 124)
    for name in cluster.get_names("meta"):
        cluster.restart(name)
    cluster.wait_until_healthy()
    reader = cluster.connect()
    wait_until(lambda: get_outcome(reader, "INSERT INTO orders DEFAULT VALUES") == "INSERT 0 1", 60, "a commit")
    time.sleep(1)
    outcome = get_outcome(reader, f"SET ordex.read_time = '{read_time}'")
    if outcome == "SET":
        outcome = get_outcome(reader, "SELECT count(*) FROM orders")
assert isinstance(outcome, list) or outcome == "ERROR 72000", outcome
finish(outcome == "ERROR 72000", f"the read gave {outcome}, expected 72000")
