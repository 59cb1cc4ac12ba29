"""An index agrees with its rows on every machine. Needs ORDEX_OLD, a build of d01c3c0.

Expected: a search finds a row with and without an index of d01c3c0 on the zone localtime.
Actual: the index misses it once the gateway has another zone. --control keeps the zone.
"""
import zoneinfo
from harness import *

DAY = "(visited_at AT TIME ZONE 'localtime')::date"
with tempfile.TemporaryDirectory() as zone_directory:
    source = next(Path(path) for path in zoneinfo.TZPATH if Path(path, "America/Phoenix").exists())
    os.environ["ZONEINFO"] = zone_directory
    shutil.copy(source / "America/Phoenix", Path(zone_directory, "localtime"))
    with Cluster(binary=os.environ["ORDEX_OLD"], gateway_count=1, flags=["--store-flag=--memory-limit=512MiB"]) as cluster:
        cluster.connect().execute(f"CREATE TABLE visits (id int PRIMARY KEY, visited_at timestamptz); CREATE INDEX ON visits (({DAY}))")
        cluster.connect().execute("INSERT INTO visits VALUES (1, '2026-12-10 07:30Z')")
        cluster.stop()
        if not IS_CONTROL:
            shutil.copy(source / "America/Los_Angeles", Path(zone_directory, "localtime"))
        cluster.binary = os.environ["ORDEX"]
        cluster.start()
        connection = cluster.connect()
        day = connection.execute(f"SELECT {DAY}::text FROM visits WHERE id = 1").fetchone()[0]
        outcome = get_outcome(connection, f"SELECT id FROM visits WHERE {DAY} = '{day}'")
finish(outcome == [(1,)], f"the search for {day} gives {outcome}")
