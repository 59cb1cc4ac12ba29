"""Stored data and dumps of cdcf252 open whole.

cdcf252 ignored COLLATE, and accepted uses of it that are refused today.
Expected: after the upgrade a DEFAULT with one still works, and psql loads a dump of cdcf252 that has a CHECK with one.
Actual: 42P21 for both. --control leaves out the second collation.
"""
from harness import *

OTHER = "" if IS_CONTROL else 'COLLATE "POSIX"'

with Cluster(gateway_count=1, binary=os.environ["ORDEX_RELEASED"]) as cluster:
    cluster.connect().execute(f"""CREATE TABLE items (id int PRIMARY KEY, code text CHECK (code COLLATE "C" > 'a' {OTHER}))""")
    dump = subprocess.run([cluster.binary, "dump", "--dsn", cluster.dsns[0]], capture_output=True, text=True, check=True).stdout
    cluster.connect().execute(f"""DROP TABLE items; CREATE TABLE flags (id int PRIMARY KEY, flag bool DEFAULT ('b' COLLATE "C" > 'a' {OTHER}))""")
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.flags.append("--store-flag=--memory-limit=1GiB")
    cluster.start()
    cluster.run_psql(dump)
    outcomes = [get_outcome(cluster.connect(), sql) for sql in ("INSERT INTO flags (id) VALUES (1)", "INSERT INTO items VALUES (1, 'b')")]
finish(set(outcomes) == {"INSERT 0 1"}, f"the inserts gave {outcomes}")
