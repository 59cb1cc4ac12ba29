"""docs/guarantees.md: a gateway stays within its --memory-limit.

60 sessions each delete a row with 100,000 terms in a GIN index.
Expected: the gateway stays near its limit of 128 MiB, and may give 53000.
Actual: it takes several times that.
--control has no GIN index.
"""
from harness import *

SESSION_COUNT = 60

def get_peak_mib(cluster):
    status = Path(f"/proc/{cluster.processes['gateway-1']['pid']}/status").read_text()
    sizes = {line.split(":")[0]: int(line.split()[1]) >> 10 for line in status.splitlines() if line.endswith(" kB")}
    return sizes["VmHWM"] - sizes["RssFile"]


with Cluster(gateway_count=1, flags=["--gateway-flag=--memory-limit=128MiB"]) as cluster:
    connections = [cluster.connect() for _ in range(SESSION_COUNT)]
    connections[0].execute("CREATE TABLE documents (id int PRIMARY KEY, terms int[])")
    if not IS_CONTROL:
        connections[0].execute("CREATE INDEX ON documents USING gin (terms)")
    # The sessions roll back, so a few rows suffice. Each buffers its deletions before it waits for the row.
    connections[0].execute("INSERT INTO documents SELECT i, ARRAY(SELECT generate_series(1, 100000)) FROM generate_series(0, 5) i")
    initial_mib = get_peak_mib(cluster)

    def delete_row(index):
        connections[index].execute("SET statement_timeout = '15s'; BEGIN")
        outcome = get_outcome(connections[index], f"DELETE FROM documents WHERE id = {index % 6}")
        connections[index].execute("ROLLBACK")
        return outcome

    outcomes = set(ThreadPoolExecutor(SESSION_COUNT).map(delete_row, range(SESSION_COUNT)))
    peak_mib = get_peak_mib(cluster)
    finish(peak_mib < 192, f"the gateway's peak rose from {initial_mib} to {peak_mib} MiB with a limit of 128 MiB; outcomes: {outcomes}")
