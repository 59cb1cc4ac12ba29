"""PostgreSQL loads a dump, except for hash buckets.

Expected: each dump loads without an error.
Actual:
- A default of uuid_generate_v4() fails, and with it the table, because the dump lacks CREATE EXTENSION "uuid-ossp".
- GRANT CREATE ON DATABASE ordex fails in a database with another name.
- Ordex accepts a column named xmin, and an enum with the name of a table, which PostgreSQL refuses.
--control uses gen_random_uuid(), no GRANT and other names.
"""
from harness import *

CASES = {
    "uuid-ossp": ('CREATE EXTENSION "uuid-ossp"; CREATE TABLE accounts (id uuid PRIMARY KEY DEFAULT uuid_generate_v4())',
                  "CREATE TABLE accounts (id uuid PRIMARY KEY DEFAULT gen_random_uuid())"),
    "database privilege": ("CREATE ROLE migrator; GRANT CREATE ON DATABASE ordex TO migrator", "CREATE ROLE migrator"),
    "system column name": ("CREATE TABLE boxes (xmin int, xmax int)", "CREATE TABLE boxes (x_min int, x_max int)"),
    "enum named like a table": ("CREATE TYPE status AS ENUM ('open'); CREATE TABLE status (id int)", "CREATE TABLE status (id int)"),
}

errors = []
for name, setups in CASES.items():
    with Cluster(gateway_count=1) as source, Postgres() as postgres:
        get_outcome(source.connect(), setups[IS_CONTROL])
        script = source.run_ordex("dump", "--dsn", source.dsns[0], check=True).stdout
        output = postgres.run_psql("\\connect postgres\nDROP DATABASE ordex;\n" + script)
        errors += [f"{name}: {line}" for line in output.splitlines() if "ERROR" in line][:1]
finish(not errors, f"errors: {errors}")
