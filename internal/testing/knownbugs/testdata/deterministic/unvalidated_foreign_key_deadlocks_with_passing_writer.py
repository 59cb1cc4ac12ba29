"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

A block adds a NOT VALID foreign key. Another transaction locks a row of the parent, updates it, and inserts into the altered table. The block commits.
Expected: the writer waits, and both commit.
Actual: the commit lets the update pass and then waits for it, so the insert gets 40P01.
--control does not lock the row first.
"""
from harness import *

with Postgres() if "--postgres" in sys.argv else Cluster() as server:
    migrator, writer, observer = server.connect(0), server.connect(1), server.connect(0)
    migrator.execute("CREATE TABLE parents (id int PRIMARY KEY, total int); INSERT INTO parents VALUES (1, 0); CREATE TABLE notes (parent_id int)")
    migrator.execute("BEGIN; ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID")
    writer.execute("BEGIN" if IS_CONTROL else "BEGIN; SELECT FROM parents FOR UPDATE")
    writes = start_waiting_statement(writer, "UPDATE parents SET total = 1; INSERT INTO notes VALUES (1); COMMIT", observer)
    outcomes = [get_outcome(migrator, "COMMIT"), writes.result()]
finish(outcomes == ["COMMIT", "UPDATE 1"], f"the outcomes are {outcomes}")
