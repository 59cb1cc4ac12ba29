"""A role needs USAGE on a schema to look up a name in it, as in PostgreSQL.

Expected: casts of a qualified name to regclass and regtype give 42501 for a role without USAGE on the schema.
Actual: they succeed.
--control grants USAGE.
"""
from harness import *

compare_with_postgres(f"""
CREATE SCHEMA payroll;
CREATE TABLE payroll.salaries (id int PRIMARY KEY);
CREATE TYPE payroll.grade AS ENUM ('junior');
CREATE ROLE clerk;
{"GRANT USAGE ON SCHEMA payroll TO clerk;" if IS_CONTROL else ""}
SET ROLE clerk;
SELECT 'payroll.salaries'::regclass;
SELECT 'payroll.grade'::regtype;
""", gateway_count=1, flags=["--store-flag=--memory-limit=256MiB"])
