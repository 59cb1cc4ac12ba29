"""A store's resident memory stays within --memory-limit (docs/settings.md).

Four sessions insert and update 200,000 rows each, while 32 sessions scan another table.
Expected: every store stays within --memory-limit=128MiB. Statements may slow down or be refused.
Actual: the peak resident memory of the stores is a few MiB above the limit, usually not within the first 30 s.
--control writes 2,000 rows per session.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

LIMIT_MIB, WRITER_COUNT, READER_COUNT, DURATION_SECONDS = 128, 4, 32, 150
ROW_COUNT = 2000 if IS_CONTROL else 200_000
FLAGS = [f"--store-flag=--memory-limit={LIMIT_MIB}MiB", "--store-flag=--settle-delay=1s", "--meta-flag=--gc-delay=500ms"]
stop_event = threading.Event()


def get_peaks_mib(cluster):
    statuses = [Path(f"/proc/{cluster.processes[name]['pid']}/status").read_text() for name in cluster.get_names("store")]
    return [int(status.split("VmHWM:")[1].split()[0]) // 1024 for status in statuses]


def write_rows(connection, table):
    return [get_outcome(connection, f"INSERT INTO {table} SELECT i, repeat(md5(i::text), 8) FROM generate_series(1, {ROW_COUNT}) i"),
            get_outcome(connection, f"UPDATE {table} SET body = body || 'x'")]


def scan_rows(connection):
    while not stop_event.wait(0.05):
        get_outcome(connection, "SELECT count(DISTINCT left(body, 2)) FROM documents")


with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as executor, Cluster(gateway_count=1, flags=FLAGS) as cluster:
    connection, tables = cluster.connect(), [f"events_{index}" for index in range(WRITER_COUNT)]
    for table in ["documents", *tables]:
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, body text)")
    connection.execute("INSERT INTO documents SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 10000) i")
    try:
        for _ in range(READER_COUNT):
            executor.submit(scan_rows, cluster.connect())
        writers = [executor.submit(write_rows, cluster.connect(), table) for table in tables]
        deadline = time.time() + DURATION_SECONDS
        while time.time() < deadline and max(get_peaks_mib(cluster)) <= LIMIT_MIB and not all(writer.done() for writer in writers):
            time.sleep(0.2)
        peaks = get_peaks_mib(cluster)
        print([writer.result() for writer in writers if writer.done()])
    finally:
        stop_event.set()
finish(max(peaks) <= LIMIT_MIB, f"the stores' peak resident memory is {peaks} MiB with --memory-limit={LIMIT_MIB}MiB")
