"""statement_timeout, cancellation and a disconnect stop a statement.

Expected: 57014 soon after a statement_timeout of 1 s.
Actual: the gateway is still computing after 12 s. Cancellation is checked once in 256 rows, and never within a row.
With --control the values are small.
"""
from harness import *

SIZE = 100 if IS_CONTROL else 1_000_000
STATEMENTS = {
    "btrim": f"SELECT btrim(repeat('é', {SIZE}), repeat('à', {SIZE}) || 'é')",
    "LIKE": f"SELECT repeat('a', {SIZE}) LIKE '%' || repeat('a_', {SIZE // 5}) || 'b%'",
    "expensive rows": f"SELECT count(initcap(reverse(repeat(g::text, {4 * SIZE})))) FROM generate_series(1000, 9999) g",
    "CREATE TABLE": "CREATE TABLE t (a int, " + ", ".join(f"CHECK (a <> {index})" for index in range(SIZE // 125 + 1)) + ")",
}
with Cluster(gateway_count=1) as cluster:
    running_names = []
    for name, statement in STATEMENTS.items():
        connection = cluster.connect(options="-c statement_timeout=1000")
        worker = threading.Thread(target=get_outcome, args=(connection, statement), daemon=True)
        worker.start()
        worker.join(12)
        if worker.is_alive():
            running_names.append(name)
            cluster.restart("gateway-1")
            cluster.wait_until_healthy()
    finish(not running_names, f"still running 11 s after statement_timeout: {running_names}")
