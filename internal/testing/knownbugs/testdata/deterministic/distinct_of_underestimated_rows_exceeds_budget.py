"""DISTINCT takes several passes if its rows exceed the budget.

Expected: PostgreSQL's count. Actual: 53200, since the planner expects few rows and chooses the streaming form, which has one pass.
--control writes it with GROUP BY.
"""
from harness import *

ROWS = "FROM unnest(string_to_array(repeat('x,', 999), ',')) WITH ORDINALITY a (x, i), unnest(string_to_array(repeat('x,', 999), ',')) WITH ORDINALITY b (y, j)"
compare_with_postgres(f"SELECT count(*) FROM ({f'SELECT i, j {ROWS} GROUP BY i, j' if IS_CONTROL else f'SELECT DISTINCT i, j {ROWS}'}) pairs;\n")
