"""Two simultaneous decommissions are both accepted although only two stores would remain.

Expected: of four stores, at most one is accepted for decommissioning.
Actual: two commands that run at the same time both exit with 0.
--control runs the commands one after the other.
"""
from harness import *
from concurrent.futures import ThreadPoolExecutor

ROUND_COUNT, STORE_IDS = 50, (1, 2)

with Cluster(store_count=4, gateway_count=1) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else len(STORE_IDS)) as executor:
    for round_index in range(ROUND_COUNT):
        exit_codes = list(executor.map(lambda store_id: cluster.run_admin("decommission", "--store", store_id, "--no-wait").returncode, STORE_IDS))
        if not any(exit_codes):
            finish(False, f"round {round_index}: stores {STORE_IDS} of 4 were both accepted for decommissioning")
        for store_id in STORE_IDS:
            cluster.run_admin("decommission", "--store", store_id, "--cancel")
    finish(True, f"one command was refused in each of {ROUND_COUNT} rounds")
