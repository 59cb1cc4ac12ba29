"""Privileges act as in PostgreSQL.

A role without USAGE on a schema names one of its objects through pg_relation_size of a name.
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
    CREATE TABLE h.t (x int);
    SET ROLE analyst;
    SELECT pg_relation_size('h.t') >= 0;
""", gateway_count=1)
