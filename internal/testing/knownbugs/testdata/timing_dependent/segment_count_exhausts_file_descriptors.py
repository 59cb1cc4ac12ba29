"""A store that reaches a capacity limit refuses writes, and does not exit.

A store keeps every segment file open, and nothing bounds their number by RLIMIT_NOFILE. With LimitNOFILE=65536 of
deploy/ordex@.service and files of at most 4 MiB, that is a limit of at most 256 GiB per store, which no document states.
This script scales both down: 150 descriptors and files of 64 KiB.
Expected: the inserts succeed or are refused with class 53, and the rows stay readable.
Actual: the replicas run out of descriptors together, and exit with "too many open files".
The control keeps the default descriptor limit.
"""
import resource
from harness import *

flags = ["--store-flag=--segment-size=64KiB", "--store-flag=--settle-delay=1s", "--meta-flag=--gc-delay=1s"]
with Cluster(gateway_count=1, flags=flags) as cluster:
    stores = cluster.get_names("store")
    for name in [] if IS_CONTROL else stores:
        resource.prlimit(cluster.processes[name]["pid"], resource.RLIMIT_NOFILE, (150, 150))
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '15s'; CREATE TABLE events (id int PRIMARY KEY, body text)")
    for first_id in range(0, 600_000, 20_000):
        outcome = get_outcome(connection, f"INSERT INTO events SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series({first_id}, {first_id + 19_999}) AS i")
        if outcome.startswith("ERROR"):
            break
        time.sleep(0.7)
    exits = {name: cluster.read_log(name).splitlines()[-1][-60:] for name in stores if not cluster.is_running(name)}
finish(not exits and outcome.startswith(("INSERT", "ERROR 53")), f"last insert: {outcome}; stores that exited: {exits}")
