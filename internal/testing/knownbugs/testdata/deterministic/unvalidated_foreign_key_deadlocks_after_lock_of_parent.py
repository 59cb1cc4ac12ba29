"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

A block adds a NOT VALID foreign key. Another transaction locks a row of the parent and updates it. The block then locks the parent in SHARE mode, and commits.
Expected: both commit.
Actual: the commit waits for the writer's ROW SHARE lock, and the writer for the SHARE lock, so the writer gets 40P01.
--control leaves out LOCK TABLE.
"""
from harness import *

with Postgres() if "--postgres" in sys.argv else Cluster() as server:
    migrator, writer, observer = server.connect(0), server.connect(1), server.connect(0)
    migrator.execute("CREATE TABLE parents (id int PRIMARY KEY, total int); INSERT INTO parents VALUES (1, 0); CREATE TABLE notes (parent_id int)")
    migrator.execute("BEGIN; ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID")
    writer.execute("BEGIN; SELECT FROM parents WHERE id = 1 FOR UPDATE")
    update = ThreadPoolExecutor(1).submit(get_outcome, writer, "UPDATE parents SET total = 1 WHERE id = 1; COMMIT")
    wait_until(lambda: update.done() or observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 60, "the update to end or wait")
    if not IS_CONTROL:
        migrator.execute("LOCK TABLE parents IN SHARE MODE")
    outcomes = [get_outcome(migrator, "COMMIT"), update.result()]
finish(outcomes == ["COMMIT", "UPDATE 1"], f"the outcomes are {outcomes}")
