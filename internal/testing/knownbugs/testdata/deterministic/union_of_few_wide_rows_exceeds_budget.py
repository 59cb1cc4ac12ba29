"""UNION takes several passes if its rows exceed the budget.

Expected: PostgreSQL's count. Actual: 53200, since a UNION of fewer than 50,000 estimated rows has one pass.
--control writes it with GROUP BY.
"""
from harness import *

ROWS = "SELECT note FROM documents WHERE id % 2 = 0 UNION {} SELECT note FROM documents WHERE id % 2 = 1"
QUERY = "SELECT note FROM (" + ROWS.format("ALL") + ") notes GROUP BY note" if IS_CONTROL else ROWS.format("")
compare_with_postgres(f"""
CREATE TABLE documents (id int PRIMARY KEY, note text);
INSERT INTO documents SELECT i, repeat(md5(i::text), 100) FROM generate_series(1, 10000) i;
INSERT INTO documents SELECT i, repeat(md5(i::text), 100) FROM generate_series(10001, 20000) i;
INSERT INTO documents SELECT i, repeat(md5(i::text), 100) FROM generate_series(20001, 30000) i;
ANALYZE documents;
SELECT count(*) FROM ({QUERY}) distinct_notes;
""")
