"""Each definition keeps its results, and a dump preserves this.

A cluster has a legacy table, as after the restore of a d01c3c0 dump, and a new table. Both have a column token whose default calls upper.
Expected: after a dump and its restore, the new table's lookups use its index, and its CHECK accepts its own expression, as before.
Actual: lookups by lower(email) read the whole table, and the UPDATE fails with 23514. --control gives the columns different names.
"""
from harness import *


def get_outcomes(connection):
    connection.execute("ANALYZE")
    plan = str(get_outcome(connection, "EXPLAIN SELECT id FROM users WHERE lower(email) = 'user5'"))
    return "Index Cond" in plan, get_outcome(connection, "UPDATE users SET factor = power(1.05::float8, id)")


with Cluster(gateway_count=1) as source, Cluster(gateway_count=1) as target:
    connection = source.connect()
    connection.execute("""
        CREATE TABLE users (id int PRIMARY KEY, email text, token text DEFAULT upper(md5(random()::text)),
            factor float8 CHECK (factor = power(1.05::float8, id)));
        CREATE UNIQUE INDEX users_email ON users (lower(email));
        INSERT INTO users SELECT n, 'User' || n FROM generate_series(1, 2000) n""")
    source.connect().execute(f"""
        SET ordex.legacy_definitions = '*';
        CREATE TABLE invitations ({'code' if IS_CONTROL else 'token'} text DEFAULT upper(md5(random()::text)))""")
    expected = get_outcomes(connection)
    path = source.directory / "dump.sql"
    source.run_ordex("dump", "--dsn", source.dsns[0], "--file", path, check=True)
    target.run_ordex("restore", "--dsn", target.dsns[0], "--file", path, check=True)
    actual = get_outcomes(target.connect())
finish(actual == expected, f"(index use, UPDATE) is {expected} in the source and {actual} after the restore")
