"""docs/replication.md: a subscriber whose gateway fails continues, and its slot survives.

An imported table replaces one that takes more than a tenth of each disk. While pg_recvlogical reads the import, its gateway restarts three times.
Expected: the slot stays valid, since its consumer reconnects each time and the disks are mostly free.
Actual: meta counts the reconnections as a stall, and invalidates the slot.
--control has only the last restart. The script depends on timing.
"""
from harness import *


def read_slowly(path):
    with open(path, "rb") as stream:
        while stream.read(1 << 16):
            time.sleep(0.04)


with Cluster(gateway_count=1, flags=["--store-flag=--max-disk-size=300MiB", "--meta-flag=--gc-delay=2s", "--gateway-flag=--drain-delay=0s"]) as cluster:
    database, input_path, output_path = cluster.connect(), cluster.directory / "items.csv", cluster.directory / "changes"
    database.execute("""CREATE TABLE old_items (id int PRIMARY KEY, content bytea); CREATE TABLE items (id int PRIMARY KEY, content bytea);
        CREATE PUBLICATION shop FOR TABLE items""")
    input_path.write_text("".join(f"{index},\\x{os.urandom(1000).hex()}\n" for index in range(40000)))
    cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "old_items", input_path, check=True, timeout=120)
    database.execute("SELECT pg_create_logical_replication_slot('subscriber', 'pgoutput')")
    os.mkfifo(output_path)
    threading.Thread(target=read_slowly, args=(output_path,), daemon=True).start()
    cluster.spawn([Path(os.environ["ORDEX_POSTGRES_BIN"]) / "pg_recvlogical", "-d", cluster.dsns[0], "-S", "subscriber", "--start", "-f", output_path,
                   "-F", 0, "-s", 1, "-o", "proto_version=1", "-o", "publication_names=shop"])
    cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "items", input_path, check=True, timeout=120)
    database.execute("DROP TABLE old_items")
    time.sleep(6)
    # Meta checks the slot every 10 s, and pg_recvlogical reconnects every 5 s. So one check finds the slot without an owner during the last restart.
    for downtime_seconds in (0, 0, 6):
        assert cluster.run_psql("SELECT active OR wal_status = 'lost' FROM pg_replication_slots;") == "t\n", "the consumer is not connected"
        if downtime_seconds or not IS_CONTROL:
            cluster.send_signal("gateway-1", signal.SIGTERM)
            wait_until(lambda: not cluster.is_running("gateway-1"), 60, "the gateway to exit")
            time.sleep(downtime_seconds)
            cluster.restart("gateway-1")
        time.sleep(12 - downtime_seconds)
    slot, = cluster.get_status()["slots"]
finish(slot["state"] == "active", f"the slot is {slot['state']}: {slot.get('problem')}")
