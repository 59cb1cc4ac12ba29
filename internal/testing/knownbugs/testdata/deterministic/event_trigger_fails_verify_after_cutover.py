"""docs/migration.md: `verify` fails if rows differ, and Ordex has all writes after `cutover`.

The role of `migrate` owns the tables and is no superuser. An event trigger of the source logs DDL in one of them.
Expected: `verify` succeeds directly after the cutover.
Actual: the log has rows for the last statements of `cutover` only in the source, so it fails.
--control disables the event trigger.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    source.connect().execute(f"""CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE ordex TO app;
        CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text); ALTER TABLE ddl_log OWNER TO app;
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END';
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
        ALTER EVENT TRIGGER log_ddl {"DISABLE" if IS_CONTROL else "ENABLE"}""")
    source.dsns = [source.dsns[0].replace("ordex@", "app@")]
    start_migration(cluster, source, "SELECT")
    run_migrate(cluster, source, "cutover")
    exit_status = run_migrate(cluster, source, "verify", must_succeed=False)
finish(exit_status == 0, f"verify exited with {exit_status}, expected 0")
