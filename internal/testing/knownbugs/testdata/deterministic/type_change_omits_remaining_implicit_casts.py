"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

A change of type reaches constraints with an implicit cast in COALESCE, before ANY and before LIKE.
Expected: each keeps its cast.
Actual: the first two lose it and accept other rows, and the third change gets 42883.
--control writes the casts out.
"""
from harness import *

integer, numeric, text = ("::int", "::numeric", "::text") if IS_CONTROL else ("", "", "")
compare_with_postgres(f"""CREATE TABLE counts (value smallint CHECK (coalesce(value{integer}, 0) <> 2));
ALTER TABLE counts ALTER value TYPE numeric;
INSERT INTO counts VALUES (2.1);
CREATE TABLE rates (value int CHECK (value{numeric} = ANY (ARRAY[1, 2.1])));
ALTER TABLE rates ALTER value TYPE real;
INSERT INTO rates VALUES (2.1);
CREATE TABLE codes (value varchar CHECK (value{text} LIKE '2%'));
ALTER TABLE codes ALTER value TYPE int USING value::int;
SELECT (SELECT count(*) FROM counts), (SELECT count(*) FROM rates);""", gateway_count=1)
