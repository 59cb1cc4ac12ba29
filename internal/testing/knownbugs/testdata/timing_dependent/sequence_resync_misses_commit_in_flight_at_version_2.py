"""Serial values are unique: a setval after RESTART sees the rows of every transaction that has a value (docs/internals/commits.md).

The cluster runs the current build at version 2. A gateway is cut off for about 4 s while it commits an INSERT, and meta elects a leader. A migration resynchronizes the sequence meanwhile.
Expected: the COMMIT or the migration fails, or the next ID is 3.
Actual: both commit, and the next INSERT repeats ID 2. --control sends COMMIT only after the partition, and gets 40001.
"""
import os
from concurrent.futures import ThreadPoolExecutor
from harness import *

with Cluster(binary=os.environ["ORDEX_OLD"]) as cluster, ThreadPoolExecutor() as executor:
    for name, process in cluster.processes.items():
        process["command"][0] = os.environ["ORDEX"]
        cluster.restart(name)
    cluster.wait_until_healthy()
    cluster.enable_proxies()
    # Meta lists the killed gateways for 15 s.
    time.sleep(16)
    migrator, inserter = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE items (id serial, note text); INSERT INTO items (note) VALUES ('first')")
    leader_address = cluster.get_status()["meta_leader"]
    inserter.execute("BEGIN; INSERT INTO items (note) VALUES ('open')")
    cluster.block_links(["gateway-2"], cluster.processes)
    commit = None if IS_CONTROL else executor.submit(get_outcome, inserter, "COMMIT")
    cluster.kill(next(name for name, process in cluster.processes.items() if process["address"] == leader_address))
    time.sleep(3)
    for statement in ("BEGIN", "ALTER SEQUENCE items_id_seq RESTART", "SELECT setval('items_id_seq', max(id)) FROM items", "COMMIT"):
        print(statement, get_outcome(migrator, statement))
    cluster.unblock_links()
    outcome = commit.result() if commit else get_outcome(inserter, "COMMIT")
    migrator.execute("INSERT INTO items (note) VALUES ('next')")
    rows = migrator.execute("SELECT id, note FROM items ORDER BY id").fetchall()
finish(len({row[0] for row in rows}) == len(rows), f"the inserter's COMMIT gave {outcome}, and the rows are {rows}")
