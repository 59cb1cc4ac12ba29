"""After DROP CONSTRAINT, the rows that only that constraint refused in PostgreSQL 18 are accepted.

Actual: NOT NULL has no generated name, and two named UNIQUE constraints with the same columns in CREATE TABLE are not merged.
--control names the NOT NULL, and only the second UNIQUE.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE orders (note text {"CONSTRAINT orders_note_not_null" if IS_CONTROL else ""} NOT NULL);
ALTER TABLE orders DROP CONSTRAINT orders_note_not_null;
CREATE TABLE users (email text, {"UNIQUE (email), CONSTRAINT a" if IS_CONTROL else "CONSTRAINT a UNIQUE (email), CONSTRAINT b"} UNIQUE (email));
ALTER TABLE users DROP CONSTRAINT a;
INSERT INTO users VALUES ('a'), ('a');
""")
