"""An expression gives PostgreSQL's result.

Actual: power() with a large exponent, the type of JSON_OBJECT with a jsonb value and the name of ARRAY(subquery) differ.
Stored indexes, views and dumps depend on these results. --control uses the neighboring forms that agree.
"""
from harness import IS_CONTROL, Cluster, Postgres, finish, get_outcome

CASES = [  # The statement, and its control.
    ("SELECT power(1.0000641455389288::float8, 19319)", "SELECT power(1.0000641455389288::float8, 2)"),
    ("SELECT JSON_OBJECT('b': 1, 'a': jsonb '2')::text", "SELECT JSON_OBJECT('b': 1, 'a': jsonb '2' RETURNING jsonb)::text"),
    ("SELECT to_json(s)::text FROM (SELECT ARRAY(SELECT 1)) s", "SELECT to_json(s)::text FROM (SELECT ARRAY(SELECT 1) AS list) s"),
]

with Cluster() as cluster, Postgres() as postgres:
    problems = []
    for case in CASES:
        actual, expected = (get_outcome(server.connect(), case[IS_CONTROL]) for server in (cluster, postgres))
        if actual != expected:
            problems.append(f"{case[IS_CONTROL]}: {actual}; PostgreSQL: {expected}")
finish(not problems, "; ".join(problems) or "all results equal PostgreSQL's")
