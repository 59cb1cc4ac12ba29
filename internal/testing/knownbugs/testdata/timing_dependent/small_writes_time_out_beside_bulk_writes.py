"""A request or log entry does bounded work, so a large write does not fail small ones (docs/architecture.md).

Four sessions insert and delete 500,000 rows each. Another inserts single rows into an unrelated table, with a statement_timeout of 1 s.
Expected: the single-row INSERTs succeed.
Actual: some fail with 57014.
--control sends the large writes to a second cluster, which gives the machine the same load.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

WRITER_COUNT, ROW_COUNT, DURATION_SECONDS = 4, 500_000, 40
OPTIONS = {"gateway_count": 1, "flags": ["--store-flag=--memory-limit=256MiB", "--gateway-flag=--memory-limit=512MiB"]}


def write_rows(connection, table):
    return [get_outcome(connection, f"INSERT INTO {table} SELECT i, md5(i::text) FROM generate_series(1, {ROW_COUNT}) i"),
            get_outcome(connection, f"DELETE FROM {table}")]


with ThreadPoolExecutor(WRITER_COUNT) as executor, Cluster(**OPTIONS) as cluster, \
        (Cluster(**OPTIONS) if IS_CONTROL else contextlib.nullcontext(cluster)) as bulk_cluster:
    connection, tables = cluster.connect(), [f"events_{index}" for index in range(WRITER_COUNT)]
    for table in tables:
        bulk_cluster.connect().execute(f"CREATE TABLE {table} (id int PRIMARY KEY, token text); CREATE INDEX ON {table} (token)")
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (0)")
    connection.execute("SET statement_timeout = '1s'")
    writers = [executor.submit(write_rows, bulk_cluster.connect(), table) for table in tables]
    deadline, latencies, outcome = time.time() + DURATION_SECONDS, [], "INSERT 0 1"
    while outcome == "INSERT 0 1" and time.time() < deadline and not (latencies and all(writer.done() for writer in writers)):
        start_time = time.time()
        outcome = get_outcome(connection, "INSERT INTO orders VALUES (%s)", [len(latencies) + 1])
        latencies.append(time.time() - start_time)
        time.sleep(0.01)
    print([writer.result() for writer in writers if writer.done()])
finish(outcome == "INSERT 0 1", f"single-row INSERT number {len(latencies)} gave {outcome}; the highest latency was {max(latencies):.2f} s")
