"""ON CONFLICT infers a partial unique index from the predicate with which it was created.

A column changes from double precision to numeric and back, and another from numeric to bigint to double precision.
Expected: as in PostgreSQL, both statements find their index.
Actual: the changes have left casts in the predicates that the statements lack, so they get 42P10.
--control creates the indexes after the changes.
"""
from harness import *

changes = """
ALTER TABLE scores ALTER score TYPE numeric, ALTER level TYPE bigint;
ALTER TABLE scores ALTER score TYPE float8, ALTER level TYPE float8;"""
indexes = """
CREATE UNIQUE INDEX ON scores (player) WHERE score < 2;
CREATE UNIQUE INDEX ON scores (team) WHERE CASE level WHEN '2' THEN true ELSE false END;"""
compare_with_postgres(f"""
CREATE TABLE scores (player int, team int, score float8, level numeric);
{changes + indexes if IS_CONTROL else indexes + changes}
INSERT INTO scores VALUES (1, 1, 1, 1) ON CONFLICT (player) WHERE score < 2 DO NOTHING RETURNING player;
INSERT INTO scores VALUES (2, 2, 2, 2) ON CONFLICT (team) WHERE CASE level WHEN '2' THEN true ELSE false END DO NOTHING RETURNING player;
""")
