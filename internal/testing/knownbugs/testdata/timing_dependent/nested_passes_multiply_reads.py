"""A query that exceeds its budget reads its input at most 32 times, or gets 53200.

Actual: each pass of a step repeats all passes of the steps below it. --control has a budget that needs no passes.
"""
import re

from harness import *

ROW_COUNT, MAX_PASS_COUNT = 60000, 32
with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, customer text, product text)")
    connection.execute(f"INSERT INTO orders SELECT n, repeat(md5(n::text), 2), repeat(md5((-n)::text), 2) FROM generate_series(1, {ROW_COUNT}) n")
    connection.execute(f"SET ordex.query_memory_budget = '{256 if IS_CONTROL else 4}MB'; SET statement_timeout = '120s'")
    plan = get_outcome(connection, """EXPLAIN ANALYZE SELECT product, max(customer)
        FROM (SELECT customer, max(product) AS product FROM orders GROUP BY customer) favorites GROUP BY product""")
if plan == "ERROR 53200":
    finish(True, "the query was refused")
read_count = max(int(count) for line, in plan for count in re.findall(r"keys\D*(\d+)", line, re.IGNORECASE)) / ROW_COUNT
finish(read_count <= MAX_PASS_COUNT, f"the table was read {read_count:.0f} times")
