"""The default ordex.query_memory_budget suffices for an upsert of any row that can be stored.

Actual: 53200 within about 16 kB of the row limit, or at 3 MB if the row comes from a table, since a writing statement's
buffers have half of the budget. --control uses rows of 2 MB.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE documents (id int PRIMARY KEY, body text);
INSERT INTO documents VALUES (1, repeat('x', {2_000_000 if IS_CONTROL else 3_000_000}));
INSERT INTO documents TABLE documents ON CONFLICT (id) DO UPDATE SET body = excluded.body;
""", gateway_count=1)
