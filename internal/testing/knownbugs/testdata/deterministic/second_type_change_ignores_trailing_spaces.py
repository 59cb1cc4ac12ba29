"""docs/sql.md: constraints and indexes keep their implicit casts through ALTER COLUMN ... TYPE.

A column changes from text to char(3), and then to varchar.
Expected: as in PostgreSQL, 'a ' then differs from the literal 'a' of a partial unique index and of a CASE in a CHECK.
Actual: they are equal, so the index refuses valid rows and the CHECK accepts an invalid one.
--control changes the column to varchar directly.
"""
from harness import *

first_change = "" if IS_CONTROL else "ALTER TABLE codes ALTER code TYPE char(3), ALTER state TYPE char(3);"
compare_with_postgres(f"""
CREATE TABLE codes (id int PRIMARY KEY, owner int, code text, state text CHECK (CASE state WHEN 'a' THEN true ELSE false END));
CREATE UNIQUE INDEX ON codes (owner) WHERE code = 'a';
{first_change}
ALTER TABLE codes ALTER code TYPE varchar, ALTER state TYPE varchar;
INSERT INTO codes VALUES (1, 1, 'a ', 'a'), (2, 1, 'a ', 'a');
INSERT INTO codes VALUES (3, 2, 'b', 'a ');
SELECT id FROM codes ORDER BY id;
""")
