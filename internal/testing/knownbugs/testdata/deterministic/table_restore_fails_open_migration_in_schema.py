"""A restore leaves an existing schema as it is, so it does not conflict with other work in that schema.

A transaction creates a table in the schema shop, while `restore --table shop.orders --as ...` runs.
Expected: it commits, as it does in the schema public.
Actual: COMMIT gives 40001. With --control the schema is public.
"""
from harness import IS_CONTROL, Cluster, finish, get_outcome

SCHEMA = "public" if IS_CONTROL else "shop"

with Cluster(gateway_count=1) as cluster:
    connection, location = cluster.connect(), cluster.directory / "backup"
    connection.execute(f"CREATE SCHEMA shop; CREATE TABLE {SCHEMA}.orders (id int PRIMARY KEY)")
    cluster.run_ordex("backup", "--dsn", cluster.dsns[0], "--to", location, check=True)
    connection.execute(f"BEGIN; CREATE TABLE {SCHEMA}.coupons (id int PRIMARY KEY)")
    cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--from", location, "--table", f"{SCHEMA}.orders", "--as", "old_orders", check=True)
    outcome = get_outcome(connection, "COMMIT")
    finish(outcome == "COMMIT", f"the migration ended with {outcome}")
