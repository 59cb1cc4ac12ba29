"""OVERRIDING USER VALUE applies to identity columns, and a serial column is none.

Expected, as on PostgreSQL: the serial column stores 70. Actual: it stores 1.
--control uses OVERRIDING SYSTEM VALUE.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY, number serial);
INSERT INTO orders OVERRIDING {"SYSTEM" if IS_CONTROL else "USER"} VALUE VALUES (70, 70);
SELECT * FROM orders;
""", gateway_count=1)
