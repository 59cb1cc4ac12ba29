"""docs/backup.md: a read at ordex.read_time never includes a commit that became visible later.

Meta's leader proposes a commit, and gets no reply from the other members. A query that begins after the time T does not see its row.
The leader is then killed, and its successor completes the commit.
Expected: a read at T lacks the row.
Actual: it has the row, since the commit keeps the time of its proposal.
--control lets the replies arrive instead of killing the leader. The script depends on timing.
"""
from datetime import datetime, timezone

from harness import *

with Cluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster:
    cluster.enable_proxies()
    reader, writer, members = cluster.connect(), cluster.connect(), cluster.get_names("meta")
    writer.execute("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (0)")
    address = next(member["address"] for member in cluster.get_status()["meta_members"] if member["state"] == "leader")
    leader = next(name for name in members if cluster.processes[name]["address"] == address)
    writer.execute("BEGIN; INSERT INTO events VALUES (1)")
    reader.execute("TABLE events")
    cluster.block_links(members, [leader], is_one_way=True)
    executor = ThreadPoolExecutor(2)
    commit = executor.submit(get_outcome, writer, "COMMIT")
    time.sleep(0.05)
    read_time = datetime.now(timezone.utc).isoformat()
    present = executor.submit(get_outcome, reader, "SELECT count(*) FROM events")
    time.sleep(0.1)
    if not IS_CONTROL:
        cluster.kill(leader)
    cluster.unblock_links()
    print(commit.result(), present.result())
    reader.execute(f"SET ordex.read_time = '{read_time}'")
    past = reader.execute("SELECT count(*) FROM events").fetchall()
finish(past <= present.result(), f"the read at {read_time} counts {past}, and a query that began later {present.result()}")
