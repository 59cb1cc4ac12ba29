"""docs/replication.md: a publication with a column list sends only those columns.

Release 0.4 restores a backup with a publication that has publish_new_columns, and with a sequence that has read_only.
Expected: it refuses the backup, or keeps the column list and the option.
Actual: it publishes all columns, and the sequence gives values.
--control restores with the current release.
"""
from harness import *

QUERIES = "SELECT attnames FROM pg_publication_tables; SELECT nextval('invoices')"

binary = os.environ["ORDEX" if IS_CONTROL else "ORDEX_PREVIOUS"]
with Cluster(gateway_count=1) as original, Cluster(gateway_count=1, binary=binary, flags=["--store-flag=--memory-limit=1GiB"]) as target:
    original.connect().execute("""CREATE TABLE users (id int PRIMARY KEY, secret text); CREATE PUBLICATION shop FOR TABLE users (id) WITH (publish_new_columns);
        CREATE SEQUENCE invoices; ALTER SEQUENCE invoices SET (read_only)""")
    location = original.directory / "backup"
    original.run_ordex("backup", "--dsn", original.dsns[0], "--to", location, check=True)
    is_refused = target.run_ordex("restore", "--dsn", target.dsns[0], "--from", location, check=IS_CONTROL).returncode != 0
    actual, expected = target.run_psql(QUERIES), original.run_psql(QUERIES)
finish(is_refused or actual == expected, f"the restored cluster gave {actual!r}, expected {expected!r} or a refused restore")
