"""The output of pg_dump loads. docs/sql.md: uuid-ossp is accepted, and uuid_generate_v4 is built in.

Expected: a table with DEFAULT uuid_generate_v4() loads with its rows.
Actual: pg_dump writes public.uuid_generate_v4(), which gives 42883, so the table is not created.
Control: DEFAULT gen_random_uuid().
"""
import os, subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, Postgres, finish

function_name = "gen_random_uuid" if IS_CONTROL else "uuid_generate_v4"
with Cluster() as cluster, Postgres() as postgres:
    postgres.connect().execute(f"""
        CREATE EXTENSION "uuid-ossp";
        CREATE TABLE customers (id uuid PRIMARY KEY DEFAULT {function_name}(), name text);
        INSERT INTO customers (name) VALUES ('a')""")
    command = [Path(os.environ["ORDEX_POSTGRES_BIN"]) / "pg_dump", postgres.dsns[0]]
    output = cluster.run_psql(subprocess.run(command, check=True, capture_output=True, text=True).stdout)
    errors = [line for line in output.splitlines() if "ERROR" in line]
    row_count = cluster.run_psql("INSERT INTO customers (name) VALUES ('b'); SELECT count(*) FROM customers").strip()
finish(not errors and row_count == "2", f"errors of the load: {errors}")
