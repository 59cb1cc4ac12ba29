"""Statements on a table with a legacy definition follow version 2.

A cluster has legacy definitions, as after the restore of a d01c3c0 dump, and a new index on lower in another table.
Expected: EXECUTE with lower or power in an argument gives what the statement gives with the argument written in it.
Actual: the lookup misses its row, and the CHECK refuses its own expression. --control leaves the new index out.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    if not IS_CONTROL:
        connection.execute("CREATE TABLE teams (name text); CREATE INDEX ON teams (lower(name))")
    cluster.connect().execute(r"""
        SET ordex.legacy_definitions = '*';
        CREATE TABLE loans (email text, years int, factor float8 CHECK (factor = power(1.05::float8, years)));
        CREATE INDEX ON loans (lower(email));
        INSERT INTO loans VALUES (U&'\A7CB', 4, power(1.05::float8, 4))""")
    connection.execute("""
        PREPARE find_loan (text) AS SELECT years FROM loans WHERE lower(email) = $1;
        PREPARE add_loan (int, float8) AS INSERT INTO loans VALUES ('a', $1, $2)""")
    outcomes = [get_outcome(connection, statement) for statement in (r"EXECUTE find_loan (lower(U&'\A7CB'))", "EXECUTE add_loan (4, power(1.05::float8, 4))")]
finish(outcomes == [[(4,)], "INSERT 0 1"], f"the executions give {outcomes}")
