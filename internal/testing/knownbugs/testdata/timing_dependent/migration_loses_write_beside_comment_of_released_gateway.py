"""During a rolling upgrade, a migration that copies and drops a table does not lose an acknowledged write.

Every process but one gateway runs the new build. A migration on a new gateway copies `items`. The gateway of d01c3c0 then commits
a transaction that sets a comment and inserts a row, and the migration drops `items`.
Expected: the migration gets 40001, as it does if both gateways are new, or the copy has the row.
Actual: both commit, and the row is gone.
With --control both gateways are new. ORDEX_OLD is a build of d01c3c0.
"""
import os

from harness import IS_CONTROL, Cluster, finish, get_outcome

with Cluster(binary=os.environ["ORDEX_OLD"], flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    for name, process in cluster.processes.items():
        if IS_CONTROL or name != "gateway-2":
            process["command"][0] = os.environ["ORDEX"]
            cluster.restart(name)
    cluster.wait_until_healthy()
    migrator, writer = cluster.connect(0), cluster.connect(1)
    migrator.execute("CREATE TABLE items (id int PRIMARY KEY, size int); INSERT INTO items VALUES (1); CREATE TABLE copies (id int, size int)")
    migrator.execute("BEGIN; INSERT INTO copies SELECT * FROM items")
    writer.execute("BEGIN; COMMENT ON TABLE items IS 'stock'; INSERT INTO items VALUES (2); COMMIT")
    outcomes = [get_outcome(migrator, "DROP TABLE items"), get_outcome(migrator, "COMMIT")]
    rows = get_outcome(writer, "SELECT id FROM " + ("copies" if outcomes[-1] == "COMMIT" else "items") + " ORDER BY id")
finish(rows == [(1,), (2,)], f"the migration gave {outcomes}, and the rows are {rows}")
