"""A dump fails only for a view that it cannot write.

The view has a join with column aliases, and reads the column products.category beside the table category, which then gets a column.
Expected: the dump succeeds, and the restored view has the same rows.
Actual: the dump of the whole cluster fails with 0A000, "reads both the whole row of category ...". --control names the column kind.
"""
from harness import *

COLUMN = "kind" if IS_CONTROL else "category"
with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    connection, dump_path = cluster.connect(), cluster.directory / "dump.sql"
    connection.execute(f"""CREATE TABLE category (category_id int PRIMARY KEY); INSERT INTO category VALUES (1);
        CREATE TABLE products (category_id int, {COLUMN} text); INSERT INTO products VALUES (1, 'toys');
        CREATE VIEW listing AS SELECT id, {COLUMN} FROM (products JOIN category USING (category_id)) joined (id);
        ALTER TABLE category ADD label text""")
    expected = get_outcome(connection, "TABLE listing")
    dump = cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", dump_path)
    if dump.returncode != 0:
        finish(False, "the dump failed: " + dump.stderr.strip())
    connection.execute("DROP TABLE products, category CASCADE")
    cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--file", dump_path, check=True)
    actual = get_outcome(connection, "TABLE listing")
finish(actual == expected, f"the view gave {expected}, and gives {actual} after the restore")
