"""`ordex restore` loads every dump.

A row is within the limit of 4 MiB, but its text has more than 8 MiB; or ADD COLUMN with a default took it above 4 MiB.
Expected: the dump loads.
Actual: `ordex dump` exits with 0. The restore fails with 54000, and drops every table.
--control uses rows of half the size.
"""
from harness import *

DIVISOR = 2 if IS_CONTROL else 1
BUDGET = "SET ordex.query_memory_budget = '128MB'"
CASES = {
    "array of 3.2 MB": [BUDGET, "CREATE TABLE series (id int PRIMARY KEY, samples float8[])",
                        f"INSERT INTO series SELECT 1, array_agg(-1 / (3 * n)::float8) FROM generate_series(1, {400000 // DIVISOR}) n"],
    "added default": [BUDGET, "CREATE TABLE documents (id int PRIMARY KEY, body text)",
                      f"INSERT INTO documents VALUES (1, repeat('a', {4194200 // DIVISOR}))",
                      "ALTER TABLE documents ADD COLUMN footer text DEFAULT repeat('b', 200)"],
}


def run_round_trip(setup):
    """Returns the errors of loading a dump into a new cluster and into PostgreSQL."""
    with Cluster(gateway_count=1) as source, Cluster(gateway_count=1) as target, Postgres() as postgres:
        connection = source.connect()
        for statement in setup:
            if str(get_outcome(connection, statement)).startswith("ERROR"):
                print("refused:", statement)
        path = source.directory / "dump.sql"
        dump = source.run_ordex("dump", "--dsn", source.dsns[0], "--file", path)
        if dump.returncode != 0:
            return ["dump: " + dump.stderr.splitlines()[-1]]
        restore = target.run_ordex("restore", "--dsn", target.dsns[0], "--file", path)
        errors = ["restore: " + restore.stderr.splitlines()[-1][-250:]] if restore.returncode != 0 else []
        return errors + ["PostgreSQL: " + line for line in postgres.run_psql(path.read_text()).splitlines() if "ERROR" in line][:1]


errors = [f"{name}: {error}" for name, setup in CASES.items() for error in run_round_trip(setup)]
finish(not errors, f"{len(errors)} errors" + "".join("\n  " + error for error in errors))
