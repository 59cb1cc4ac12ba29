"""Statements and new definitions agree; only a restore brings both kinds together.

A transaction that has added a CHECK with a regular expression is open during `admin upgrade`. Before it commits, another session creates
an index on lower(email) in another table. ORDEX_OLD is a build of d01c3c0.
Expected: a join of the tables uses that index.
Actual: it reads the whole table, until the CHECK is recreated. --control commits before the index is created.
"""
from harness import *

with Cluster(binary=os.environ["ORDEX_OLD"], gateway_count=1, flags=["--store-flag=--memory-limit=512MiB"]) as cluster:
    cluster.connect().execute("""
        CREATE TABLE users (id int PRIMARY KEY, email text); CREATE TABLE invitations (id int PRIMARY KEY, email text);
        INSERT INTO users SELECT n, 'User' || n || '@example.com' FROM generate_series(1, 20000) n;
        INSERT INTO invitations SELECT * FROM users""")
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()
    connection, migration = cluster.connect(), cluster.connect(autocommit=False)
    migration.execute("ALTER TABLE invitations ADD CHECK (email ~ '@')")
    cluster.run_admin("upgrade", check=True)
    wait_until(lambda: get_outcome(connection, "SELECT JSON_OBJECT('a': jsonb '1')::text") == [('{"a": 1}',)], 30, "cluster version 3")
    if IS_CONTROL:
        migration.commit()
    connection.execute("CREATE UNIQUE INDEX users_email ON users (lower(email))")
    migration.commit()
    connection.execute("ANALYZE")
    plan = str(get_outcome(connection, "EXPLAIN SELECT users.id FROM invitations JOIN users ON lower(users.email) = lower(invitations.email) WHERE invitations.id = 5"))
finish("Index Cond: (lower(users.email)" in plan, f"the plan is {plan}")
