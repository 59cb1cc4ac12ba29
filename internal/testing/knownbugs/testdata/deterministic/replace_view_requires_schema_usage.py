"""Privileges act as in PostgreSQL.

A role with CREATE but no USAGE on a schema replaces its own view there.
Expected: it succeeds.
Actual: 42501.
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
    GRANT CREATE ON SCHEMA h TO analyst;
    CREATE VIEW h.v AS SELECT 1 AS x;
    ALTER VIEW h.v OWNER TO analyst;
    SET ROLE analyst;
    CREATE OR REPLACE VIEW h.v AS SELECT 2 AS x;
""", gateway_count=1)
