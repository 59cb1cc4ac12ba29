"""Another session's COMMENT passes the SHARE UPDATE EXCLUSIVE lock of a block's VALIDATE CONSTRAINT, whose COMMIT then gets 40001.

Expected, as in PostgreSQL: COMMENT waits for the lock (55P03 here), and the block commits.
With --control, the other session runs no statement.
"""
from harness import *

with Cluster() as cluster:
    migration, other = cluster.connect(0), cluster.connect(1)
    migration.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    migration.execute("ALTER TABLE t ADD CONSTRAINT positive CHECK (v > 0) NOT VALID")
    migration.execute("BEGIN; ALTER TABLE t VALIDATE CONSTRAINT positive")
    other.execute("SET lock_timeout = '2s'")
    comment_outcome = None if IS_CONTROL else get_outcome(other, "COMMENT ON TABLE t IS 'changed'")
    outcome = get_outcome(migration, "COMMIT")
finish(outcome == "COMMIT", f"the other session's COMMENT gave {comment_outcome}, and the block's COMMIT gave {outcome}")
