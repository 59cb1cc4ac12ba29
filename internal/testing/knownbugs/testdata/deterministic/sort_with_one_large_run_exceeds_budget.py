"""A sort whose first key an index provides takes several passes if it exceeds the budget.

Expected: PostgreSQL's result. Actual: 53200, since one value of that key has most rows, and its run is sorted in one pass.
--control hides the order of the index.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE events (tenant_id int, id int, note text, PRIMARY KEY (tenant_id, id));
INSERT INTO events SELECT CASE WHEN i <= 5000 THEN i ELSE 0 END, i, repeat(md5(i::text), 16) FROM generate_series(1, 45000) i;
INSERT INTO events SELECT 0, i, repeat(md5(i::text), 16) FROM generate_series(45001, 90000) i;
INSERT INTO events SELECT 0, i, repeat(md5(i::text), 16) FROM generate_series(90001, 135000) i;
ANALYZE events;
SELECT id FROM events ORDER BY tenant_id {"+ 0" if IS_CONTROL else ""}, note;
""")
