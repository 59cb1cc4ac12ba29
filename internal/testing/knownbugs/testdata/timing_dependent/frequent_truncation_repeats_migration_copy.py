"""`ordex migrate start` copies a source that the application keeps writing.

Actual: a TRUNCATE hides rows from earlier snapshots, so a table is copied again until no TRUNCATE falls within its copy.
--control uses DELETE.
"""
from harness import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    connection = source.connect()
    connection.execute("CREATE TABLE queue (id int PRIMARY KEY)")
    read_output = cluster.start_migration(source, "start")
    deadline = time.time() + 120
    while "Copied public.queue" not in read_output() and read_output().count("needs another snapshot") < 20 and time.time() < deadline:
        connection.execute(("DELETE FROM" if IS_CONTROL else "TRUNCATE") + " queue; INSERT INTO queue VALUES (1)")
        time.sleep(0.005)
    output = read_output()
finish("Copied public.queue" in output, f"the copy was repeated {output.count('needs another snapshot')} times")
