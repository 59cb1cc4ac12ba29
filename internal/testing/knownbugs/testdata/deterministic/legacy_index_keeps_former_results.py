"""Text functions give PostgreSQL 18's results after an upgrade. Needs ORDEX_OLD, a build of d01c3c0.

Expected: lower(U+A7CB) is U+0264.
Actual: U+A7CB, while an index from before the upgrade has lower.
--control recreates the index.
"""
from harness import *

with Cluster(binary=os.environ["ORDEX_OLD"], gateway_count=1, flags=["--store-flag=--memory-limit=512MiB"]) as cluster:
    cluster.connect().execute(r"CREATE TABLE users (email text); CREATE INDEX users_email ON users (lower(email)); INSERT INTO users VALUES (U&'\A7CB')")
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    cluster.run_admin("upgrade")
    connection = cluster.connect()
    while get_outcome(connection, "SELECT JSON_OBJECT('a': jsonb '1')::text") != [('{"a": 1}',)]:
        time.sleep(0.1)
    if IS_CONTROL:
        connection.execute("DROP INDEX users_email; CREATE INDEX users_email ON users (lower(email))")
    outcome = get_outcome(connection, "SELECT ascii(lower(email)) FROM users")
finish(outcome == [(0x264,)], f"lower gives {outcome}")
