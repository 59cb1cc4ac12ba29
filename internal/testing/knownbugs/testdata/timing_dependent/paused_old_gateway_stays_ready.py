"""docs/upgrading.md: after `admin upgrade`, old binaries are refused. A load balancer must learn that from /ready.

A gateway of 0.4 is paused during the rolling restart and `admin upgrade`, and continues after them.
Expected: it serves, or /ready fails.
Actual: /ready succeeds while every statement fails.
--control gives that gateway the new binary too. The script depends on timing.
"""
import urllib.request

from harness import *

with Cluster(3, 2, ["--store-flag=--memory-limit=512MiB"], os.environ["ORDEX_PREVIOUS"]) as cluster:
    cluster.connect().execute("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.binary = os.environ["ORDEX"]
    cluster.send_signal("gateway-2", signal.SIGSTOP)
    cluster.dsns, all_dsns = cluster.dsns[:1], cluster.dsns
    for name, process in cluster.processes.items():
        if IS_CONTROL or name != "gateway-2":
            process["command"][0] = cluster.binary
            cluster.restart(name)
            cluster.wait_until_healthy()
    cluster.dsns = all_dsns
    wait_until(lambda: cluster.run_admin("upgrade").returncode == 0, 90, "admin upgrade")
    cluster.send_signal("gateway-2", signal.SIGCONT)
    time.sleep(10)
    command, is_ready, outcome = cluster.processes["gateway-2"]["command"], False, "no connection"
    address = next(value for flag, value in zip(command, command[1:]) if flag.startswith("--http"))
    with contextlib.suppress(OSError):
        is_ready = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/ready").status == 200
    with contextlib.suppress(psycopg.Error):
        outcome = get_outcome(cluster.connect(1, connect_timeout=5, options="-c statement_timeout=5s"), "INSERT INTO orders VALUES (1)")
finish(not is_ready or outcome == "INSERT 0 1", f"the gateway is ready: {is_ready}; a statement gives {outcome}")
