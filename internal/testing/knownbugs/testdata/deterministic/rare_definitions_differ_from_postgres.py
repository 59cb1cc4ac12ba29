"""Statements give PostgreSQL's results and SQLSTATEs.

Actual: ALTER SEQUENCE ... AS on an identity column's sequence succeeds without effect. --control uses a serial column.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE parents (id {"serial" if IS_CONTROL else "int GENERATED ALWAYS AS IDENTITY"} PRIMARY KEY);
ALTER SEQUENCE parents_id_seq AS bigint;
SELECT setval('parents_id_seq', 3000000000);
""", gateway_count=1)
