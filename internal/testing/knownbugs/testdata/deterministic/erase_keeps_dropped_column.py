"""`admin erase` returns once no store has a value that was dropped before the command (docs/operations.md).

Expected: after DROP COLUMN, `admin erase` removes the column's values from the stores' files, or fails.
Actual: it succeeds, and the segment files of all replicas still contain the value.
--control sets the column to NULL before it is dropped.
"""
from harness import *

MARKER = "Zq7xK2mW9vB4nR6tY1pL8cJ3"
FLAGS = ["--meta-flag=--gc-delay=500ms", "--store-flag=--memory-limit=256MiB"]


def list_files_with_marker(cluster):
    paths = [path for name in cluster.get_names("store") for path in (cluster.data / name / "data").glob("segments/*.seg")]
    return [path for path in paths if MARKER.encode() in path.read_bytes()]


with Cluster(gateway_count=1, flags=FLAGS) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE customers (id int PRIMARY KEY, name text, passport_number text)")
    connection.execute(f"INSERT INTO customers VALUES (1, 'Ada', '{MARKER}')")
    cluster.run_admin("erase", check=True)  # Settles the row into a segment file.
    assert list_files_with_marker(cluster), "no segment file contains MARKER before DROP COLUMN"
    if IS_CONTROL:
        connection.execute("UPDATE customers SET passport_number = NULL")
    connection.execute("ALTER TABLE customers DROP COLUMN passport_number")
    erase = cluster.run_admin("erase", timeout=40)
    file_count = len(list_files_with_marker(cluster))
finish(file_count == 0 or (erase.returncode != 0 and not IS_CONTROL),
       f"admin erase exited with {erase.returncode}, and {file_count} segment files contain the dropped column's value")
