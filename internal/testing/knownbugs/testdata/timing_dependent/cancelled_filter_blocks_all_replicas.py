"""A stopped query frees its requests. Reads continue.

One query with an expensive pattern ends by statement_timeout after 2 s.
Expected: as in PostgreSQL, its work ends, and other sessions are not affected.
Actual: all three replicas, which got the request by hedging, keep evaluating the filter for minutes. Each holds a core
permit for long requests meanwhile, so count(*) of another table, from another gateway, does not finish in 15 s.

The stores of this cluster have one permit each. A store with N cores has 3N/4, and needs as many such requests.
The control uses cheap patterns.
"""
from harness import *

FLAGS = ["--store-flag=--settle-delay=200ms", "--meta-flag=--gc-delay=500ms"]
CASES = {
    "regular expression on rows of 3.6 MB": ("documents WHERE body ~ %s", "[a-z ].{1,255}.{1,255}.{1,255}refund"),
    "LIKE on rows of 3.6 MB": ("documents WHERE body LIKE %s", "%" + "_" * 20000 + "refund%"),
    # It exceeds the size limit, and the store compiles it again for each of 64 rows without yielding.
    "oversized regular expression on short rows": ("users WHERE name ~ %s", r"\w" * 2000),
}


def is_other_scan_blocked(source, pattern):
    with Cluster(flags=FLAGS) as cluster:
        connection, other = cluster.connect(0), cluster.connect(1)
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO documents SELECT i, repeat('lorem ipsum ', 300000) FROM generate_series(1, 2) i")
        for table in ("users", "orders"):
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, name text)")
            connection.execute(f"INSERT INTO {table} SELECT i, md5(i::text) FROM generate_series(1, 50000) i")
        cluster.run_admin("erase", check=True)  # Settles the rows into segment files.
        connection.execute("SET statement_timeout = '2s'")
        print("  stopped query:", get_outcome(connection, f"SELECT count(*) FROM {source}", ["refund" if IS_CONTROL else pattern]))
        connection.close()
        other.execute("SET statement_timeout = '15s'")
        outcome = get_outcome(other, "SELECT count(*) FROM orders WHERE name <> ''")
        print("  other scan:", outcome)
        return outcome != [(50000,)]


blocking_cases = [name for name, case in CASES.items() if print(name) or is_other_scan_blocked(*case)]
finish(not blocking_cases, f"stopped queries that still blocked the scan of another table: {blocking_cases}")
