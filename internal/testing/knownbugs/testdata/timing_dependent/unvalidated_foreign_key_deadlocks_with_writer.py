"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

A block adds a NOT VALID foreign key. Another transaction then writes the parent and the child, and the block commits.
Expected: the writer waits, and both commit.
Actual: the block locks the parent only at its commit, so one of them gets 40P01.
--control validates the key, which locks the parent at once.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

with Cluster() as cluster, ThreadPoolExecutor() as pool:
    migrator, writer, observer = cluster.connect(0), cluster.connect(1), cluster.connect(0)
    migrator.execute("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent_id int)")
    migrator.execute(f"BEGIN; ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents {'' if IS_CONTROL else 'NOT VALID'}")
    write = pool.submit(writer.execute, "BEGIN; INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1); COMMIT")
    wait_until(lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0, 30, "the writer to wait")
    errors = [error for error in (pool.submit(migrator.execute, "COMMIT").exception(), write.exception()) if error]
finish(not errors, f"the errors are {[error.sqlstate for error in errors]}")
