"""No server exits spontaneously.

A store logs to a pipe, as in `ordex store 2>&1 | tee` or under a log collector, and the reader exits.
Expected: the store keeps serving, as it does after SIGHUP, and as PostgreSQL does.
Actual: it ends with SIGPIPE at its next log line. A healthy store logs little, so that is at the next fault of another node.
The control keeps the reader.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    reader = cluster.spawn(["cat"], stdin=subprocess.PIPE)
    stores = {}
    for name in ("store-1", "store-2"):
        cluster.kill(name)
        stores[name] = subprocess.Popen(cluster.processes[name]["command"], stderr=reader.stdin, start_new_session=True)
        cluster.children.append(stores[name])
        cluster.processes[name]["pid"] = stores[name].pid
        time.sleep(2)
        cluster.wait_until_healthy()
    if not IS_CONTROL:
        reader.kill()
    cluster.restart("store-3")
    time.sleep(8)
    exit_statuses = {name: store.poll() for name, store in stores.items() if store.poll() is not None}
finish(not exit_statuses, f"exit statuses after a restart of store-3: {exit_statuses}")
