"""A dump is an SQL script that psql accepts too.

d01c3c0 dumps a table of bounding boxes with the columns xmin and xmax, and loads that dump with psql.
Expected: this build loads it with the same command.
Actual: CREATE TABLE fails with 42701, and the table is missing. With --control the columns have other names. ORDEX_OLD is a build of d01c3c0.
"""
import os

from harness import IS_CONTROL, Cluster, finish

columns = "x_min float8, x_max float8" if IS_CONTROL else "xmin float8, xmax float8"
with Cluster(gateway_count=1, binary=os.environ["ORDEX_OLD"], flags=["--store-flag=--memory-limit=1GiB"]) as source, Cluster(gateway_count=1) as target:
    source.connect().execute(f"CREATE TABLE boxes (id int PRIMARY KEY, {columns}); INSERT INTO boxes VALUES (1, 2, 3)")
    dump_path = source.directory / "dump.sql"
    source.run_ordex("dump", "--dsn", source.dsns[0], "--file", dump_path, check=True)
    print(target.run_psql(dump_path.read_text()))
    rows = target.run_psql("TABLE boxes").strip()
    finish(rows == "1|2|3", f"the restored table gives {rows}")
