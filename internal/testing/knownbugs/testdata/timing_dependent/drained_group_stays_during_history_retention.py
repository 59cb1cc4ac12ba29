"""docs/operations.md: `admin decommission` moves all replicas off stores, and removes them.

Three of six stores are decommissioned, with --history-retention=1h.
Expected: the surplus groups are removed within a minute.
Actual: a drained group stays for the whole retention, or until `admin erase`.
--control retains no history. The script depends on timing.
"""
from harness import *

with Cluster(6, 1, ["--store-flag=--memory-limit=512MiB", "--meta-flag=--gc-delay=1s", *([] if IS_CONTROL else ["--meta-flag=--history-retention=1h"])]) as cluster:
    status = cluster.get_status()
    store_ids = status["groups"][0]["store_ids"]
    cluster.spawn([cluster.binary, "admin", "decommission", "--data-dir", cluster.data, *(f"--store={store_id}" for store_id in store_ids)])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: cluster.get_status()["group_count"] == 3, 45, "three groups")
    group_count = cluster.get_status()["group_count"]
finish(group_count == 3, f"{group_count} of {status['group_count']} groups remain, expected 3")
