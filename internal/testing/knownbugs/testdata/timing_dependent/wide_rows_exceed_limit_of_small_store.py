"""A store stays within --memory-limit.

One session inserts 25 rows of 3.5 MB, one after the other, into stores of 128 MiB, which 600,000 small rows have warmed up.
Expected: the peak resident memory of each store is at most 128 MiB.
Actual: it is far higher. --control inserts rows of 100 KB.
"""
from harness import *

LIMIT_MIB = int(os.environ.get("STORE_LIMIT_MIB", 128))


def get_peak_mib(pid):
    return next(int(line.split()[1]) for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith("VmHWM")) >> 10


with Cluster(gateway_count=1, flags=[f"--store-flag=--memory-limit={LIMIT_MIB}MiB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
    connection.execute("INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, 600000) n")
    for document_id in range(25):
        connection.execute("INSERT INTO documents VALUES (%s, %b)", [document_id, os.urandom(100_000 if IS_CONTROL else 3_500_000)])
    peaks_mib = [get_peak_mib(cluster.processes[name]["pid"]) for name in cluster.get_names("store")]
finish(max(peaks_mib) <= LIMIT_MIB, f"the stores' peaks were {peaks_mib} MiB, with a limit of {LIMIT_MIB}")
