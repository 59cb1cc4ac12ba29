"""A statement of the listed subset gives PostgreSQL's result, and any other is refused with 0A000.

Expected: PostgreSQL's output, or 0A000.
Actual: a parameter in the predicate of ON CONFLICT gives 42P02, the input 'now()' 22007, enum_range(value, NULL) 42883, and
current_setting of a custom setting after its SET LOCAL has ended 42704.
--control uses the neighboring forms that work.
"""
from harness import *

SCHEMA = """CREATE TYPE size AS ENUM ('small', 'large');
CREATE TABLE carts (customer_id integer, status text); CREATE UNIQUE INDEX ON carts (customer_id) WHERE status = 'open';"""
UPSERT = "INSERT INTO carts VALUES (1, $1) ON CONFLICT (customer_id) WHERE status = {} DO NOTHING RETURNING * \\bind open \\g"
CASES = [  # The statement, and its control.
    (UPSERT.format("$1"), UPSERT.format("'open'")),
    ("SELECT 'now()'::timestamptz = now()", "SELECT 'now'::timestamptz = now()"),
    ("SELECT enum_range('small'::size, NULL)", "SELECT enum_range(NULL::size)"),
    ("BEGIN; SET LOCAL app.tenant = '1'; COMMIT; SELECT current_setting('app.tenant')",
     "SET app.tenant = '1'; RESET app.tenant; SELECT current_setting('app.tenant')"),
]

with Cluster() as cluster, Postgres() as postgres:
    problems = []
    for server in (cluster, postgres):
        assert server.run_psql(SCHEMA) == ""
    for case in CASES:
        actual, expected = (server.run_psql(case[IS_CONTROL]).strip() for server in (cluster, postgres))
        if actual != expected and "0A000" not in actual:
            problems.append(f"{case[IS_CONTROL]}: {actual}; PostgreSQL: {expected!r}")
finish(not problems, "\n".join(problems) or "all results equal PostgreSQL's")
