"""A restored view gives the rows of the dumped one.

The view reads the whole row of orders in the ON of a join with column aliases, and orders then gets a column.
Actual: the restored view's row lacks that column, so the join has no row. --control has no column aliases.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        CREATE TABLE notes (note text); INSERT INTO notes VALUES ('gift');
        CREATE VIEW documents AS SELECT * FROM (orders JOIN notes ON to_jsonb(orders) ? 'currency') {"" if IS_CONTROL else "joined (a, b)"};
        ALTER TABLE orders ADD COLUMN currency text DEFAULT 'EUR'""")
    expected, dump_path = get_outcome(connection, "TABLE documents"), cluster.directory / "dump.sql"
    cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", dump_path, check=True)
    connection.execute("DROP TABLE orders, notes CASCADE")
    cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--file", dump_path, check=True)
    actual = get_outcome(connection, "TABLE documents")
finish(actual == expected, f"the view gave {expected}, and gives {actual} after the restore")
