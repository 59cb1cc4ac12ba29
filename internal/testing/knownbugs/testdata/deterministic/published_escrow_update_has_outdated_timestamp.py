"""docs/replication.md: a consumer gets each change with the row's values, as from PostgreSQL.

A transaction makes two escrow updates of a row, of which only the second sets a timestamp column. Between the two, another sets that column and commits.
Expected: the slot has the years 2001, 2001 and 2002.
Actual: it has 2001, 2000 and 2002.
--control commits the other transaction first.
"""
import re

from harness import *

with Cluster(gateway_count=1) as cluster:
    first, second = cluster.connect(), cluster.connect()
    first.execute("""CREATE TABLE products (id int PRIMARY KEY, stock int NOT NULL, updated_at timestamp); ALTER TABLE products ALTER stock SET (escrow = true);
        INSERT INTO products VALUES (1, 100, '2000-01-01'); CREATE PUBLICATION shop FOR TABLE products""")
    first.execute("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
    update = "UPDATE products SET stock = stock - 1{} WHERE id = 1"
    updates = [(second, update.format(", updated_at = '2001-01-01'")), (first, "BEGIN; " + update.format(""))]
    for connection, sql in updates if IS_CONTROL else reversed(updates):
        connection.execute(sql)
    first.execute(update.format(", updated_at = '2002-01-01'") + "; COMMIT")
    messages = first.execute("SELECT data FROM pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')")
    years = [int(re.search(rb"(\d{4})-01-01", data)[1]) for data, in messages if data.startswith(b"U")]
finish(years == [2001, 2001, 2002], f"the slot has the years {years}, expected [2001, 2001, 2002]")
