"""docs/upgrading.md: a rolling upgrade fails no request.

A transaction renames a view of 0.3, and stays open during `admin upgrade`.
Expected: it commits.
Actual: it gets 40001, since a gateway has stored the view's bound definition meanwhile.
--control begins the transaction afterwards. The script depends on timing.
"""
from harness import *

with Cluster(3, 1, ["--store-flag=--memory-limit=512MiB"], os.environ["ORDEX_VERSION_3"]) as cluster:
    cluster.connect().execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE VIEW recent AS SELECT id FROM orders WHERE id > 5")
    cluster.binary = os.environ["ORDEX"]
    for name, process in cluster.processes.items():
        process["command"][0] = cluster.binary
        cluster.restart(name)
        cluster.wait_until_healthy()
    connection, rename_sql = cluster.connect(), "BEGIN; ALTER VIEW recent RENAME TO newest"
    if not IS_CONTROL:
        connection.execute(rename_sql)
    wait_until(lambda: cluster.run_admin("upgrade").returncode == 0, 90, "admin upgrade")
    time.sleep(12)
    if IS_CONTROL:
        connection.execute(rename_sql)
    outcome = get_outcome(connection, "COMMIT")
finish(outcome == "COMMIT", f"the commit gives {outcome}")
