"""An index does not depend on the zone of a machine. ORDEX_OLD is a build of d01c3c0.

Expected: a new index on date_trunc with a zone column refuses the zone localtime.
Actual: it accepts it, as on d01c3c0, while the catalog has an old index on lower. --control drops that index.
"""
from harness import *

with Cluster(binary=os.environ["ORDEX_OLD"], gateway_count=1, flags=["--store-flag=--memory-limit=512MiB"]) as cluster:
    cluster.connect().execute("CREATE TABLE events (name text, zone text, time timestamptz); CREATE INDEX events_name ON events (lower(name))")
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    cluster.run_admin("upgrade", check=True)
    connection = cluster.connect()
    wait_until(lambda: get_outcome(connection, "SELECT JSON_OBJECT('a': jsonb '1')::text") == [('{"a": 1}',)], 30, "cluster version 3")
    if IS_CONTROL:
        connection.execute("DROP INDEX events_name")
    connection.execute("CREATE INDEX ON events (date_trunc('day', time, zone))")
    outcome = get_outcome(connection, "INSERT INTO events VALUES ('a', 'localtime', now())")
finish(outcome != "INSERT 0 1", f"the insert gives {outcome}")
