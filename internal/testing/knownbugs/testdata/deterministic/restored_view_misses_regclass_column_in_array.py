"""A restored view gives the same rows.

A view outside public compares a subquery's regclass column with = ANY of an array literal.
Expected: 2 before and after a dump and restore. Actual: 0 afterwards. --control uses an IN list.
"""
from harness import *

CONDITION = "IN ('orders', 'items')" if IS_CONTROL else "= ANY ('{orders,items}')"
with Cluster(gateway_count=1) as cluster:
    connection, dump_path = cluster.connect(), cluster.directory / "dump.sql"
    connection.execute(f"""CREATE SCHEMA tenant; SET search_path = tenant;
        CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY);
        CREATE VIEW index_count AS SELECT count(*) FROM (SELECT indrelid::regclass AS name FROM pg_index) indexes WHERE name {CONDITION}""")
    expected = get_outcome(connection, "TABLE index_count")
    cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", dump_path, check=True)
    connection.execute("DROP SCHEMA tenant CASCADE")
    cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--file", dump_path, check=True)
    actual = get_outcome(connection, "TABLE index_count")
finish(actual == expected, f"the view gave {expected}, and gives {actual} after the restore")
