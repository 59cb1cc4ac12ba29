"""A query's buffered memory stays within ordex.query_memory_budget, or the query is refused (docs/guarantees.md).

Expected: with a budget of 1 MB, both statements fail with 53200 or 54000.
Actual: one holds four function arguments of 15 MB at once, and returns a number. The other returns a row of 30 MB.
--control uses values of 1,000 bytes, with which both statements must succeed.
"""
from harness import *

VALUE_BYTES = 1000 if IS_CONTROL else 15_000_000
ARGUMENTS = ", ".join(f"repeat('{letter}', size)" for letter in "abcd")
STATEMENTS = {
    "function values": f"SELECT length(greatest({ARGUMENTS})) FROM sizes",
    "computed row": "SELECT repeat('a', size), repeat('b', size) FROM sizes",
}


def get_peak_mib(cluster):
    status = Path(f"/proc/{cluster.processes['gateway-1']['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


violations = []
with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=256MiB"]) as cluster:
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE sizes (size int PRIMARY KEY); INSERT INTO sizes VALUES ({VALUE_BYTES})")
    connection.execute("SET ordex.query_memory_budget = '1MB'")
    for name, sql in STATEMENTS.items():
        initial_peak_mib = get_peak_mib(cluster)
        outcome = get_outcome(connection, sql)
        growth_mib, has_rows = get_peak_mib(cluster) - initial_peak_mib, isinstance(outcome, list)
        print(f"{name}: {'one row' if has_rows else outcome}, and the gateway's peak resident memory grew by {growth_mib} MiB")
        assert has_rows or (not IS_CONTROL and outcome in ("ERROR 53200", "ERROR 54000")), outcome
        # An implementation may succeed without holding all arguments at once, but not without the returned row.
        if has_rows and not IS_CONTROL and (name == "computed row" or growth_mib > 32):
            violations.append(name)
finish(not violations, f"statements that exceeded the budget of 1 MB: {violations}")
