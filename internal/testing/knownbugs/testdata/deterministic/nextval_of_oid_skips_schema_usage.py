"""Privileges act as in PostgreSQL.

A role without USAGE on a schema names one of its objects through nextval of a name that is cast to oid.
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
    SET ROLE analyst;
    SELECT nextval('h.q'::regclass::oid);
""", gateway_count=1)
