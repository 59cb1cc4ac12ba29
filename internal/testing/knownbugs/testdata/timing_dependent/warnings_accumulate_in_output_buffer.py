"""A statement's unsent output counts against its budget, and a gateway stays within --memory-limit.

Expected: the warnings of a statement are sent as they arise, or the statement is refused.
Actual: they are buffered, without a reservation, until the statement sends rows or ends.
With --control the statement raises no warning.
"""
from harness import *

SETUP = "SELECT 1"
CASES = {"pg_advisory_unlock": [
    f"SET client_min_messages = {'error' if IS_CONTROL else 'warning'}",
    "SELECT count(pg_advisory_unlock(g)) FROM generate_series(1, 5000000) g",
]}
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
