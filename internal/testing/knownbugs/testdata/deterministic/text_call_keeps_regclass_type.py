"""text(x) converts a regclass to text, as x::text does.

Expected, as in PostgreSQL: 0. Actual: 1, since the text is still compared by object. --control uses the cast.
"""
from harness import *

VALUE = "name::text" if IS_CONTROL else "text(name)"
compare_with_postgres(f"""
CREATE TABLE orders (id int PRIMARY KEY);
SELECT count(*) FROM (SELECT indrelid::regclass AS name FROM pg_index) indexes WHERE {VALUE} IN ('public.orders', 'ORDERS');
""", gateway_count=1)
