"""`admin erase` returns once no store has a table that was dropped before the command (docs/operations.md).

d01c3c0 ($ORDEX_OLD) leaks rows of a table that is dropped while the intents of a large write are still being resolved.
Expected: after the upgrade, `admin erase` removes them.
Actual: it succeeds, and the rows stay in segment files.
--control waits for the resolution of the intents before the DROP.
"""
from harness import *

ROW_COUNT, MARKER = 1_500_000, "value-of-the-dropped-table"
FLAGS = ["--meta-flag=--gc-delay=500ms", "--store-flag=--memory-limit=512MiB", "--gateway-flag=--memory-limit=512MiB"]


def list_files_with_marker(cluster):
    paths = [path for name in cluster.get_names("store") for path in (cluster.data / name / "data").glob("segments/*.seg")]
    return [path for path in paths if MARKER.encode() in path.read_bytes()]


with Cluster(gateway_count=1, flags=FLAGS, binary=os.environ["ORDEX_OLD"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE staging (id int PRIMARY KEY, token text, source text)")
    connection.execute(f"INSERT INTO staging SELECT i, md5(i::text), '{MARKER}' FROM generate_series(1, {ROW_COUNT}) i")
    if IS_CONTROL:
        cluster.run_admin("check", check=True)  # Waits until the committed intents are resolved.
    connection.execute("DROP TABLE staging")
    time.sleep(3)
    cluster.run_admin("erase", check=True)
    leaked_file_count = len(list_files_with_marker(cluster))
    connection.close()
    cluster.stop()

    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run_admin("upgrade", check=True)
    cluster.run_admin("erase", check=True)
    file_count = len(list_files_with_marker(cluster))
finish(file_count == 0, f"segment files with rows of the dropped table: {leaked_file_count} before the upgrade, {file_count} after it and admin erase")
