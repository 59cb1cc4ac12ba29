"""docs/query-planning.md: each execution of a correlated subquery evaluates its volatile calls again.

A recursive query continues while a correlated NOT IN finds a lease that has not expired by clock_timestamp().
Expected: as in PostgreSQL, it ends when the lease expires, after 2 s.
Actual: the iterations have equal outer values and share the first result, so it runs until it fails, with 53200 or at statement_timeout.
--control adds random() to the condition.
"""
from harness import *

extra_condition = "AND random() < 2" if IS_CONTROL else ""
compare_with_postgres(f"""
CREATE TABLE leases (id int PRIMARY KEY, owner int);
INSERT INTO leases VALUES (1, 1), (2, 1);
SET statement_timeout = '15s';
WITH RECURSIVE polls (owner) AS (
    SELECT 1 UNION ALL SELECT owner FROM polls WHERE (owner NOT IN (
        SELECT owner FROM leases WHERE id > polls.owner AND clock_timestamp() < statement_timestamp() + interval '2s' {extra_condition})) IS FALSE)
SELECT max(owner) FROM polls;
""")
