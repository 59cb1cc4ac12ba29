"""A store stays within --memory-limit.

One row of 1 MB is updated 400 times while a report (or a backup) holds a snapshot. Then an older report ends.
Expected: the stores stay within --memory-limit=256MiB.
Actual: all three replicas reach about 800 MiB at the same time. A merge copies all versions of one key that are above
the GC watermark into memory, and then into one Pebble batch, so the peak is about twice their size, without a bound.

The control spreads the same updates over 400 rows.
"""
from harness import *

LIMIT_MIB, UPDATE_COUNT = 256, 400
# The margin separates this defect from the small overruns under any heavy write load.
MAX_PEAK_MIB = LIMIT_MIB * 3 // 2
FLAGS = [f"--store-flag=--memory-limit={LIMIT_MIB}MiB", "--store-flag=--settle-delay=1s", "--meta-flag=--gc-delay=500ms"]


def get_peaks_mib(cluster):
    statuses = [Path(f"/proc/{cluster.processes[name]['pid']}/status").read_text() for name in cluster.get_names("store")]
    return [int(status.split("VmHWM:")[1].split()[0]) // 1024 for status in statuses]


def open_snapshot(cluster):
    connection = cluster.connect()
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute("SELECT count(*) FROM documents")
    return connection


with Cluster(gateway_count=1, flags=FLAGS) as cluster:
    writer = cluster.connect()
    writer.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    older_report = open_snapshot(cluster)
    writer.execute(f"INSERT INTO documents SELECT i, '' FROM generate_series(0, {UPDATE_COUNT}) i")
    newer_report = open_snapshot(cluster)
    for index in range(UPDATE_COUNT):
        writer.execute("UPDATE documents SET body = repeat(md5(%s), 30000) WHERE id = %s", [str(index), index if IS_CONTROL else 0])
    print("peak MiB after the updates:", get_peaks_mib(cluster))
    older_report.execute("COMMIT")
    time.sleep(12)
    peaks = get_peaks_mib(cluster)
    finish(max(peaks) <= MAX_PEAK_MIB, f"the stores' peak resident memory is {peaks} MiB with --memory-limit={LIMIT_MIB}MiB")
