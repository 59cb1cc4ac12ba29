"""A gateway stays within --memory-limit, or refuses statements with 53000.

Expected: with 1,800 idle sessions on other gateways, one session's 900 cursors on pg_stat_activity fit or are refused.
Actual: each scan holds its own list of all sessions, and reserves 256 bytes for a session of up to 1.3 KB.
With --control the cursors read pg_class.
"""
import resource
from harness import *

LIMIT_MIB = 256
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
with Cluster(gateway_count=3, flags=[f"--gateway-flag=--memory-limit={LIMIT_MIB}MiB"]) as cluster:
    monitor, idle_connections = cluster.connect(0), [cluster.connect(1 + index % 2) for index in range(1800)]
    for connection in idle_connections:
        connection.pgconn.exec_(b"SELECT 1 -- " + b"x" * 1000)
    status_path = Path(f"/proc/{cluster.processes['gateway-1']['pid']}/status")
    monitor.execute("BEGIN")
    for cursor_count in range(1, 901):
        get_outcome(monitor, f"DECLARE c{cursor_count} CURSOR FOR SELECT * FROM {'pg_class' if IS_CONTROL else 'pg_stat_activity'}")
        outcome = get_outcome(monitor, f"MOVE 1 IN c{cursor_count}")
        peak_mib = int(status_path.read_text().split("VmHWM:")[1].split()[0]) // 1024
        if outcome.startswith("ERROR") or peak_mib > 2 * LIMIT_MIB:
            break
    finish(peak_mib <= LIMIT_MIB, f"peak RSS {peak_mib} MiB after {cursor_count} cursors ({outcome}), with --memory-limit={LIMIT_MIB}MiB")
