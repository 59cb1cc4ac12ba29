"""docs/migration.md: the source's role may have REPLICATION and the tables' ownership, and an object such as a function is omitted.

An ordinary role owns a migrated table, with an index whose predicate calls its immutable function.
The role of migrate is a member of that role, and no superuser.
Expected: verify does not run that function as the role of migrate.
Actual: the source's planner calls it as the role of migrate.
--control omits the index.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    index = "" if IS_CONTROL else "CREATE INDEX ON app.items (id) WHERE id > app.get_bound()"
    start_migration(cluster, source, f"""CREATE ROLE app; CREATE ROLE migrator LOGIN REPLICATION IN ROLE app;
        GRANT CREATE ON DATABASE ordex TO app; SET ROLE app; CREATE SCHEMA app;
        CREATE FUNCTION app.get_bound() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'called by %', current_user; RETURN 0; END $$;
        CREATE TABLE app.items (id int PRIMARY KEY); INSERT INTO app.items VALUES (1); {index}""")
    source.dsns = [source.dsns[0].replace("ordex@", "migrator@")]
    run_migrate(cluster, source, "verify")
    call_count = (source.directory / "log").read_text().count("called by migrator")
finish(call_count == 0, f"the function ran {call_count} times as the role of migrate")
