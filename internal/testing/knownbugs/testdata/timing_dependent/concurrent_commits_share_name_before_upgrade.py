"""At cluster version 2, two simultaneous commits do not give a table and an enum one name. With --control the cluster is upgraded first."""
import os
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, finish, get_outcome

with Cluster(binary=os.environ["ORDEX_OLD"], flags=["--store-flag=--memory-limit=1GiB"]) as cluster, ThreadPoolExecutor(2) as executor:
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    if IS_CONTROL:
        cluster.run_admin("upgrade", check=True)
    connections, shared_count = [cluster.connect(0), cluster.connect(1)], 0
    for index in range(20):
        connections[0].execute(f"BEGIN; CREATE TABLE item_{index} (id int)")
        connections[1].execute(f"BEGIN; CREATE TYPE item_{index} AS ENUM ('a')")
        shared_count += list(executor.map(get_outcome, connections, ["COMMIT"] * 2)) == ["COMMIT"] * 2
finish(shared_count == 0, f"both transactions committed in {shared_count} of 20 repetitions")
