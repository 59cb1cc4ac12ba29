"""The values that a statement builds total at most 128 MiB, and a gateway stays within --memory-limit.

Expected: each case fits, or is refused with 53000, 53200 or 54000 before it allocates.
Actual: each case has its own allocation that is reserved too late or never.
With --control the sizes are divided by 1,000.
"""
from harness import *

DIVISOR = 1000 if IS_CONTROL else 1
SIZES = [4_000_000 // DIVISOR + index for index in range(150)]
SETUP = "; ".join([
    "CREATE TABLE t (id int PRIMARY KEY, s text)", "INSERT INTO t VALUES (1, 'x')", "CREATE TABLE indexed (id int PRIMARY KEY, s text)",
    *["CREATE INDEX ON indexed (id) INCLUDE (s)"] * 60,
])
SPLIT = f"WITH (split_count = {1048576 // DIVISOR}, split_min = 1, split_max = 2000000000)"
CASES = {
    "substring retains its argument": ["SELECT " + ", ".join(f"left(repeat(s, {size}), 1)" for size in SIZES) + " FROM t"],
    "unnest retains its array": ["SELECT " + ", ".join(f"length(unnest(ARRAY[repeat(s, {size})]))" for size in SIZES) + " FROM t"],
    "aggregate states": ["SELECT " + ", ".join(f"length(max(repeat(g::text, {size})))" for size in SIZES) + " FROM generate_series(1, 2) g"],
    "constants of a store filter": ["SET statement_timeout = '10s'", "SELECT 1 FROM t WHERE " + " OR ".join(f"s = repeat('x', {size})" for size in SIZES[:30])],
    "jsonb with many keys": [f"""SELECT jsonb_typeof(('{{' || repeat('"":0,', {3_000_000 // DIVISOR}) || '"":0}}')::jsonb)"""],
    "index entries of one row": [f"INSERT INTO indexed VALUES (1, repeat('x', {SIZES[0]}))"],
    "split keys": ["BEGIN", "CREATE TABLE split (" + ", ".join(f"column{index} int UNIQUE {SPLIT}" for index in range(8)) + ")"],
}
LIMIT_MIB = 256


def measure_peak_mib(cluster, statements, timeout_seconds=40):
    """Runs statements on a restarted gateway, and returns its peak RSS and their outcome. Kills it at 3 * LIMIT_MIB or the timeout."""
    cluster.restart("gateway-1")
    cluster.wait_until_healthy()
    connection, outcomes, peak_mib = cluster.connect(), [], 0

    def run_statements():
        for statement in statements:
            result = connection.pgconn.exec_(statement.encode())
            outcomes.append((result.error_field(ord("C")) or b"no SQLSTATE").decode())

    worker = threading.Thread(target=run_statements, daemon=True)
    worker.start()
    status_path, deadline = Path(f"/proc/{cluster.processes['gateway-1']['pid']}/status"), time.time() + timeout_seconds
    while True:
        worker.join(0.02)
        peak_mib = int(status_path.read_text().split("VmHWM:")[1].split()[0]) // 1024
        if not worker.is_alive():
            return peak_mib, outcomes[-1]
        if peak_mib > 3 * LIMIT_MIB or time.time() > deadline:
            cluster.kill("gateway-1")
            return peak_mib, "killed while running"


with Cluster(gateway_count=1, flags=[f"--gateway-flag=--memory-limit={LIMIT_MIB}MiB"]) as cluster:
    cluster.connect().execute(SETUP)
    failed_names = []
    for name, statements in CASES.items():
        peak_mib, outcome = measure_peak_mib(cluster, statements)
        print(f"{name}: peak RSS {peak_mib} MiB, {outcome}")
        if peak_mib > LIMIT_MIB:
            failed_names.append(name)
    finish(not failed_names, f"cases above --memory-limit={LIMIT_MIB}MiB: {failed_names}")
