"""docs/settings.md: a gateway's `--memory-limit` is the memory of the process.

A client creates 400 tables of 1,000 columns, which is within all limits of the catalog.
Expected: a gateway that serves no client stays near its limit of 128 MiB, or the tables are refused.
Actual: it has over 1.5 times as much, since it holds every definition decoded.
--control creates tables of 10 columns.
"""
from harness import *

LIMIT_MEBIBYTES = 128

with Cluster(flags=[f"--gateway-flag=--memory-limit={LIMIT_MEBIBYTES}MiB"]) as cluster:
    connection = cluster.connect()
    columns = ", ".join(f"column_{index} int" for index in range(10 if IS_CONTROL else 1000))
    for start in range(0, 400, 5):
        outcome = get_outcome(connection, "; ".join(f"CREATE TABLE table_{index} ({columns})" for index in range(start, start + 5)))
        if outcome == "ERROR 54000":
            finish(True, f"the tables from {start} on are refused")
        assert outcome == "CREATE TABLE", outcome
    cluster.connect(1).execute("SELECT FROM table_399")
    status = Path(f"/proc/{cluster.processes['gateway-2']['pid']}/status").read_text()
    resident_mebibytes = int(status.split("VmRSS:")[1].split()[0]) >> 10
finish(resident_mebibytes < 1.5 * LIMIT_MEBIBYTES, f"the gateway has {resident_mebibytes} MiB with --memory-limit={LIMIT_MEBIBYTES}MiB")
