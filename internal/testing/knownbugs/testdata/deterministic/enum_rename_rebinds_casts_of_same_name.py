"""Renaming one enum leaves the casts to another alone, and a dump that reports success can be restored.

A table has columns of public.status and billing.status, and a CHECK with a cast to the first. The second is renamed.
Expected: inserts still work, and the dump restores.
Actual: the CHECK's cast now names billing.payment_state. Every insert gives 42883, and so does the restore.
--control leaves out the rename.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    connection = cluster.connect()
    connection.execute("""CREATE SCHEMA billing; CREATE TYPE status AS ENUM ('open', 'closed'); CREATE TYPE billing.status AS ENUM ('due', 'closed');
        CREATE TABLE orders (state status CHECK (state <> 'closed'::status), payment billing.status)""")
    if not IS_CONTROL:
        connection.execute("ALTER TYPE billing.status RENAME TO payment_state")
    outcome = get_outcome(connection, "INSERT INTO orders VALUES ('open', 'due')")
    path = cluster.directory / "dump.sql"
    cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", path, check=True)
    connection.execute("DROP TABLE orders; DROP TYPE status; DROP SCHEMA billing CASCADE")
    result = cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--file", path)
finish(outcome == "INSERT 0 1" and result.returncode == 0, f"the insert gave {outcome}, and restore exited with {result.returncode}")
