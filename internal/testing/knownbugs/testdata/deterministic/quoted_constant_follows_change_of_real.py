"""docs/sql.md: constraints and indexes keep their implicit casts through ALTER COLUMN ... TYPE.

Two columns that are compared with quoted constants change from real to numeric, and from numeric to real.
Expected: as in PostgreSQL, each constant keeps its old type, so the two sides are compared as double precision.
Actual: it gets the new type, so the CHECK accepts an invalid row and the partial unique index refuses valid ones.
--control changes both columns to double precision.
"""
from harness import *

rate_type, amount_type = ("float8", "float8") if IS_CONTROL else ("numeric", "real")
compare_with_postgres(f"""
CREATE TABLE fees (id int PRIMARY KEY, owner int, rate real CHECK (rate > '0.1'), amount numeric);
CREATE UNIQUE INDEX ON fees (owner) WHERE amount <= '0.1';
ALTER TABLE fees ALTER rate TYPE {rate_type}, ALTER amount TYPE {amount_type};
INSERT INTO fees VALUES (1, 1, 0.1000000001, 1);
INSERT INTO fees VALUES (2, 2, 1, 0.1), (3, 2, 1, 0.1);
SELECT id FROM fees ORDER BY id;
""")
