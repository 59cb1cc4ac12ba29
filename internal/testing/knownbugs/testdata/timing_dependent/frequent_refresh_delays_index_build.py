"""CREATE INDEX runs on a materialized view that is refreshed continuously.

Expected: it finishes between two refreshes. Actual: it finishes only after the last one.
"""
import threading, time

from harness import IS_CONTROL, Cluster, finish

with Cluster() as cluster:
    connection = cluster.connect()
    connection.execute("CREATE MATERIALIZED VIEW products AS SELECT id, ARRAY[id % 100] AS tags FROM generate_series(1, 20000) id")
    builder = threading.Timer(0.5, cluster.connect().execute, ["CREATE INDEX ON products USING gin (tags)"])
    builder.start()
    deadline = time.time() + 15
    while builder.is_alive() and time.time() < deadline:
        connection.execute("SELECT count(*) FROM products" if IS_CONTROL else "REFRESH MATERIALIZED VIEW products")
    is_finished = not builder.is_alive()
    builder.join()
finish(is_finished, f"CREATE INDEX finished within 15 s: {is_finished}")
