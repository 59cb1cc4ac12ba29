"""A CHECK with a non-ASCII ~* under COLLATE "C" gets 0A000 at once, not at each write.

The collation is that of the column. Expected: CREATE TABLE gives 0A000, or the INSERT succeeds.
Actual: the table is created, and the INSERT gives 0A000. --control has the collation in the expression.
"""
from harness import *

DEFINITION = """CHECK (code COLLATE "C" ~* 'é')""" if IS_CONTROL else """COLLATE "C" CHECK (code ~* 'é')"""
with Cluster(gateway_count=1) as cluster:
    actual = [get_outcome(cluster.connect(), sql) for sql in (f"CREATE TABLE items (code text {DEFINITION})", "INSERT INTO items VALUES ('é')")]
finish(actual[0] == "ERROR 0A000" or actual[1] == "INSERT 0 1", f"CREATE TABLE and INSERT gave {actual}")
