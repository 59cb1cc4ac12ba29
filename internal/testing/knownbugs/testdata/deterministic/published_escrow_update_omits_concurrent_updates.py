"""docs/replication.md: a consumer gets each change with the row's values, as from PostgreSQL.

A transaction subtracts 1 from an escrow column of 100, and later writes the row again. Between the two, another subtracts 10 and commits.
Expected: the slot has the values 90, 89 and 89.
Actual: it has 90, 99 and 89.
--control commits the other transaction first.
"""
import re

from harness import *

with Cluster(gateway_count=1) as cluster:
    first, second = cluster.connect(), cluster.connect()
    first.execute("""CREATE TABLE products (id int PRIMARY KEY, stock int NOT NULL, name text); ALTER TABLE products ALTER stock SET (escrow = true);
        INSERT INTO products VALUES (1, 100, 'old'); CREATE PUBLICATION shop FOR TABLE products""")
    first.execute("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
    updates = [(second, "UPDATE products SET stock = stock - 10 WHERE id = 1"), (first, "BEGIN; UPDATE products SET stock = stock - 1 WHERE id = 1")]
    for connection, sql in updates if IS_CONTROL else reversed(updates):
        connection.execute(sql)
    first.execute("UPDATE products SET name = 'new' WHERE id = 1; COMMIT")
    messages = first.execute("SELECT data FROM pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')")
    # A column of a message is 't', a length of four bytes, and the text. Only stock has two characters.
    values = [int(re.search(rb"t\x00\x00\x00\x02(\d\d)", data)[1]) for data, in messages if data.startswith(b"U")]
finish(values == [90, 89, 89], f"the slot has the values {values}, expected [90, 89, 89]")
