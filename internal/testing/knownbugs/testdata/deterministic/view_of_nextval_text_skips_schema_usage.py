"""Privileges act as in PostgreSQL.

A role without USAGE on a schema names one of its objects through nextval with a text argument in a superuser's view.
Expected: 42501.
Actual: it succeeds.
--control grants USAGE.
"""
from harness import *

compare_with_postgres(f"""
    CREATE ROLE analyst;
    CREATE SCHEMA h;
    CREATE SEQUENCE h.q;
    GRANT ALL ON h.q TO analyst;
    GRANT CREATE ON SCHEMA public TO analyst;
    {"GRANT USAGE ON SCHEMA h TO analyst;" if IS_CONTROL else ""}
    CREATE VIEW numbers AS SELECT nextval('h.q'::text);
    GRANT SELECT ON numbers TO analyst;
    SET ROLE analyst;
    SELECT * FROM numbers;
""", gateway_count=1)
