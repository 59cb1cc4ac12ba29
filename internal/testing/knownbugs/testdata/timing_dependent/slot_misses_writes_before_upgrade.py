"""docs/replication.md: a slot has every committed write of a published table.

This build runs on the data of release 0.4, before `admin upgrade`. A transaction updates a table, and then removes it from its publication.
Expected: the slot has the update.
Actual: it lacks it, since a commit of cluster version 4 is published under the definitions at its end.
--control runs `admin upgrade` first. The restart needs the same ports, which another process can take.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"], binary=os.environ["ORDEX_PREVIOUS"]) as cluster:
    cluster.connect().execute("CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1, 'open')")
    cluster.root.terminate()
    cluster.root.wait()
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    if IS_CONTROL:
        wait_until(lambda: cluster.run_admin("upgrade").returncode == 0, 60, "admin upgrade")
    connection = cluster.connect()
    connection.execute("CREATE PUBLICATION shop FOR TABLE orders")
    connection.execute("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
    connection.execute("BEGIN; UPDATE orders SET status = 'closed'; ALTER PUBLICATION shop DROP TABLE orders; COMMIT")
    messages = connection.execute("SELECT data FROM pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')")
    update_count = sum(data.startswith(b"U") for data, in messages)
finish(update_count == 1, f"the slot has {update_count} updates, expected 1")
