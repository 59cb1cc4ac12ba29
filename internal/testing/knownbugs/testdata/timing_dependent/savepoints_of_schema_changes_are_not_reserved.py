"""Transactions are paid from the gateway's memory pool, and a gateway stays within --memory-limit.

Expected: a transaction of schema changes with a savepoint after each, far below 10,000, fits or gets 53000.
Actual: each savepoint keeps a copy of the transaction's schema state, and is charged 256 bytes.
With --control each savepoint is released.
"""
from harness import *

SETUP = "CREATE TABLE wide (" + ", ".join(f"column{index} int" for index in range(1000)) + ")"
SAVEPOINT = "SAVEPOINT s; RELEASE s" if IS_CONTROL else "SAVEPOINT s"
CASES = {"COMMENT ON COLUMN": ["BEGIN"] + [f"COMMENT ON COLUMN wide.column{index} IS 'a column'; {SAVEPOINT}" for index in range(1000)]}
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
