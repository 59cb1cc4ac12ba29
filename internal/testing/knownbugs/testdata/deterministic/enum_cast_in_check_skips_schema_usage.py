"""Privileges act as in PostgreSQL.

A role without USAGE on a schema names one of its objects through an enum cast in a CHECK or an index predicate.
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
    CREATE TYPE h.e AS ENUM ('a');
    CREATE TABLE owned (x h.e);
    ALTER TABLE owned OWNER TO analyst;
    SET ROLE analyst;
    ALTER TABLE owned ADD CHECK (x = 'a'::h.e);
    CREATE INDEX ON owned (x) WHERE x = 'a'::h.e;
""", gateway_count=1)
