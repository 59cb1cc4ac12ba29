"""Statements give PostgreSQL's results and SQLSTATEs.

Actual: ALTER SEQUENCE ... AS on a serial column's sequence succeeds without effect. ALTER TABLE accepts a foreign key from numeric to integer.
Two collations in different fields of a row conflict. A CHECK cannot name an enum that no column has. --control runs only the setup.
"""
from harness import *

SETUP = "CREATE TABLE parents (id serial PRIMARY KEY); CREATE TABLE children (id numeric); CREATE TYPE mood AS ENUM ('a', 'b');\n"
compare_with_postgres(SETUP + ("" if IS_CONTROL else """
ALTER SEQUENCE parents_id_seq AS bigint;
SELECT data_type FROM information_schema.sequences;
SELECT setval('parents_id_seq', 3000000000);
ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents;
SELECT ('a' COLLATE "C", 'b' COLLATE "default") = ('a', 'b');
CREATE TABLE moods (name text CHECK (name::mood <> 'a'));
"""), gateway_count=1)
