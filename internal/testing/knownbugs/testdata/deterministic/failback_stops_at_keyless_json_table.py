"""After `ordex migrate cutover --failback`, the source stays a current copy.

Actual: PostgreSQL finds a row of a table without a key by comparing all columns, so its subscription stops at the first
update or deletion if a type has no equality. --control uses jsonb. The last lines try the remedy.
"""
from harness import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    source.run_psql(f"CREATE TABLE audit (details {'jsonb' if IS_CONTROL else 'json'}); INSERT INTO audit VALUES ('[]')")
    read_output = cluster.start_migration(source, "start")
    wait_until(lambda: "The copy is complete" in read_output(), 120, "the copy")
    cluster.start_migration(source, "cutover", "--failback")
    wait_until(lambda: source.run_psql("SELECT subenabled FROM pg_subscription") == "t\n", 120, "the cutover")
    cluster.run_psql("DELETE FROM audit")
    query = "SELECT apply_error_count > 0 OR NOT EXISTS (TABLE audit) FROM pg_stat_subscription_stats"
    wait_until(lambda: source.run_psql(query) == "t\n", 120, "the deletion")
    rows = source.run_psql("TABLE audit").split()
    source.run_psql("ALTER TABLE audit ALTER details TYPE jsonb")
    wait_until(lambda: source.run_psql("TABLE audit") == "", 120, "the remedy")
finish(not rows, f"the source has the rows {rows} after the deletion")
