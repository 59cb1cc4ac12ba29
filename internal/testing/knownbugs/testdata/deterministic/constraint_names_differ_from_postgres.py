"""After DROP CONSTRAINT, the rows that only that constraint refused in PostgreSQL 18 are accepted.

Actual: two named UNIQUE constraints with the same columns in CREATE TABLE are not merged. --control names only the second.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE users (email text, {"UNIQUE (email), CONSTRAINT a" if IS_CONTROL else "CONSTRAINT a UNIQUE (email), CONSTRAINT b"} UNIQUE (email));
ALTER TABLE users DROP CONSTRAINT a;
INSERT INTO users VALUES ('a'), ('a');
""", gateway_count=1)
