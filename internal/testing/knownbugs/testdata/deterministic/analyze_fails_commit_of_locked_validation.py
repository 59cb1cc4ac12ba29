"""Another session's ANALYZE passes the SHARE UPDATE EXCLUSIVE lock of a block's VALIDATE CONSTRAINT, whose COMMIT then gets 40001.

Expected, as in PostgreSQL: ANALYZE waits for the lock (55P03 here), and the block commits. docs/clients.md lists this 40001 only after a GRANT,
COMMENT or CREATE VIEW, "since those take no lock".
Actual: ANALYZE commits at once, and the block loses all its work. The same holds for ANALYZE or ALTER INDEX ... RENAME in the block, even after
LOCK TABLE ... IN SHARE ROW EXCLUSIVE MODE, and for a standalone VALIDATE CONSTRAINT, COMMENT, GRANT or setval of a serial column as the other statement.
With --control, the other session runs no statement.
Cause: lockDescriptors and commitWithTableLock (ddl/table_lock.go) take ModeAccessShare for a standalone change that keeps writers. That does not
conflict with the ModeShareUpdateExclusive that lockDescriptors takes in a block so that "later changes wait".
"""
from harness import *

with Cluster() as cluster:
    migration, other = cluster.connect(0), cluster.connect(1)
    migration.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    migration.execute("ALTER TABLE t ADD CONSTRAINT positive CHECK (v > 0) NOT VALID")
    migration.execute("BEGIN; ALTER TABLE t VALIDATE CONSTRAINT positive")
    other.execute("SET lock_timeout = '2s'")
    analysis = None if IS_CONTROL else get_outcome(other, "ANALYZE t")
    outcome = get_outcome(migration, "COMMIT")
finish(outcome == "COMMIT", f"the other session's ANALYZE gave {analysis}, and the block's COMMIT gave {outcome}")
