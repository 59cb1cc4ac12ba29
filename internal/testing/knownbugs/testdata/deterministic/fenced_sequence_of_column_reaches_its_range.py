"""docs/migration.md: after the cutover, nextval in the source gives no value that Ordex gives.

The source has an event trigger. A client calls nextval of a smallserial column 40,000 times.
Expected: an error, or no positive value.
Actual: the sequence uses up its negative values, and continues with 1.
--control makes 30,000 calls.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    start_migration(cluster, source, """CREATE TABLE orders (id smallserial PRIMARY KEY);
        CREATE FUNCTION ignore_change() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN END $$;
        CREATE EVENT TRIGGER ignore_change ON ddl_command_end EXECUTE FUNCTION ignore_change()""")
    run_migrate(cluster, source, "cutover")
    actual = get_outcome(source.connect(), f"SELECT max(nextval('orders_id_seq')) FROM generate_series(1, {30000 if IS_CONTROL else 40000})")
finish(actual == "ERROR 2200H" or actual[0][0] < 1, f"the highest value is {actual}, expected one below 1")
