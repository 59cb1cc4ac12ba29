"""`admin erase` ends, with success or with an error that names its cause.

All stores of a group restart with empty directories. One of its two tables is then dropped.
Expected: the command exits within 80 s. Actual: it stays at "waiting for older snapshots and moves".
--control leaves the stores down, and the command then fails after about 30 s.
"""
from harness import *

TIMEOUT_SECONDS = 80
with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=512MiB"]) as cluster:
    connection = cluster.connect()
    for table_name in ("dropped", "retained"):
        connection.execute(f"""CREATE TABLE {table_name} (id int PRIMARY KEY) WITH (split_count = 6, split_min = 1, split_max = 3000);
            INSERT INTO {table_name} SELECT generate_series(1, 3000)""")
    for name in cluster.get_names("store"):
        cluster.kill(name)
    if not IS_CONTROL:
        for name in cluster.get_names("store"):
            shutil.rmtree(cluster.processes[name]["data_dir"])
            cluster.restart(name)
    connection.execute("DROP TABLE dropped")
    try:
        exit_code = cluster.run_admin("erase", timeout=TIMEOUT_SECONDS).returncode
    except subprocess.TimeoutExpired:
        exit_code = None
    print(cluster.run_admin("status").stdout.split("\n\n")[0])
finish(exit_code is not None, f"the exit code of admin erase within {TIMEOUT_SECONDS} s is {exit_code}")
