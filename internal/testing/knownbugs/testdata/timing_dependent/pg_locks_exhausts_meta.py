"""A query's buffers are bounded, and overload gives 53000.

Expected: with 90,000 advisory locks (the limit is 100,000), 200 concurrent reads of pg_locks queue or are refused.
Actual: meta's leader builds a list of all locks for every request at once, and its RSS rises from 64 MiB to above 1 GiB.
The script stops there.
With --control the queries read pg_class.
"""
from concurrent.futures import ThreadPoolExecutor
from harness import *

MAX_META_MIB = 1024


def get_meta_peak_mib(cluster):
    paths = [Path(f"/proc/{cluster.processes[name]['pid']}/status") for name in cluster.get_names("meta")]
    return max(int(path.read_text().split("VmHWM:")[1].split()[0]) // 1024 for path in paths)


with ThreadPoolExecutor(200) as pool, Cluster(gateway_count=2) as cluster:
    holders, readers = [cluster.connect(1) for _ in range(100)], [cluster.connect(0) for _ in range(200)]
    lock_statement = "SELECT count(pg_advisory_lock({} + g)) FROM generate_series(1, 900) g"
    list(pool.map(lambda index: holders[index].execute(lock_statement.format(index * 1000)), range(len(holders))))
    initial_mib = get_meta_peak_mib(cluster)
    results = [pool.submit(get_outcome, reader, f"SELECT count(*) FROM {'pg_class' if IS_CONTROL else 'pg_locks'}") for reader in readers]
    deadline = time.time() + 40
    while get_meta_peak_mib(cluster) <= MAX_META_MIB and not all(result.done() for result in results) and time.time() < deadline:
        time.sleep(0.05)
    peak_mib = get_meta_peak_mib(cluster)
    finish(peak_mib <= MAX_META_MIB, f"peak RSS of a meta member rose from {initial_mib} to {peak_mib} MiB")
