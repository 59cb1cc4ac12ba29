"""docs/migration.md: after the cutover, `nextval` in the source gives no value that Ordex gives.

A sequence is created in both databases after the cutover, and a forgotten job takes a number from it in the source.
Expected: it gets an error, or a number that Ordex does not give too.
Actual: both databases give the same number.
--control creates the sequence before the migration.
"""
from migration_support import *

CREATE_SEQUENCE = "CREATE SEQUENCE invoices"
with Cluster(gateway_count=1) as cluster, Postgres() as source:
    start_migration(cluster, source, "CREATE TABLE orders (id serial PRIMARY KEY);" + (CREATE_SEQUENCE if IS_CONTROL else ""))
    run_migrate(cluster, source, "cutover", "--failback")
    if not IS_CONTROL:
        for server in (source, cluster):
            server.connect().execute(CREATE_SEQUENCE)
    source_outcome, target_outcome = (get_outcome(server.connect(), "SELECT nextval('invoices')") for server in (source, cluster))
finish(source_outcome != target_outcome, f"the source gave {source_outcome}, and Ordex {target_outcome}")
