"""docs/internals/recovery.md: members on old copies overwrite no latest directory.

While all stores are down, four members start on old copies, and the fifth on its latest directory. Then two of the four are killed.
Expected: once the stores answer, `admin recover` names the fifth member as having the latest state.
Actual: the copies have admitted it for their quorum, which replaced its log.
--control kills none.
"""
from recovery_support import *

with RecoveryCluster() as cluster:
    metas, stores = cluster.get_names("meta"), cluster.get_names("store")
    directories = [cluster.processes[name]["data_dir"] for name in metas[:4]]
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY)")
    cluster.wait_for_meta_members(5)
    cluster.kill_together(metas)
    for directory in directories:
        shutil.copytree(directory, directory + ".old")
    cluster.restart_all(metas)
    for item_id in range(50):
        cluster.execute(f"INSERT INTO items VALUES ({item_id}) ON CONFLICT DO NOTHING")
    cluster.wait_for_meta_members(5)
    time.sleep(3)  # The stores save meta's timestamp.
    cluster.kill_together(metas + stores)
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(directory + ".old", directory)
    cluster.restart_all(metas[:4])
    cluster.wait_for_meta_members(4)
    cluster.restart(metas[4])
    if not IS_CONTROL:
        cluster.kill_together(metas[:2])
    time.sleep(5)
    cluster.restart_all(metas[:2])
    cluster.wait_for_meta_members(4)
    cluster.restart_all(stores)
    wait_until(lambda: "old copies" in (result := cluster.run_admin("recover")).stdout + result.stderr, 30, "the detection of the copies")
    result = cluster.run_admin("recover")
    expected = f"meta member {cluster.processes[metas[4]]['address']} has timestamp"
finish(expected in result.stderr, (result.stdout + result.stderr)[:600])
