"""docs/migration.md: the statement that undoes the fence of a superuser is a DROP SCHEMA.

A superuser cuts over a source without sequences. A role with CREATE on the database then creates the schema and the procedure of a fence of sequences.
Expected: the hint of a refused write names the DROP SCHEMA that cutover printed.
Actual: it names that role's procedure, which runs with the privileges of whoever follows the hint.
--control omits the procedure.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    start_migration(cluster, source, "CREATE TABLE invoices (id int PRIMARY KEY)")
    run_migrate(cluster, source, "cutover", "--quiet-period", "200ms")
    client = source.connect()
    fence_name, = client.execute("SELECT nspname FROM pg_namespace WHERE nspname ~ '^ordex_cutover'").fetchone()
    if not IS_CONTROL:
        source.connect().execute(f"""CREATE ROLE app; GRANT CREATE ON DATABASE ordex TO app; SET ROLE app;
            CREATE SCHEMA {fence_name}_sequences; CREATE PROCEDURE {fence_name}_sequences.drop_fence() LANGUAGE sql AS 'SELECT'""")
    try:
        client.execute("INSERT INTO invoices VALUES (1)")
    except psycopg.errors.ReadOnlySqlTransaction as error:
        hint = error.diag.message_hint
finish(f"DROP SCHEMA {fence_name} CASCADE" in hint, f"the hint is: {hint}")
