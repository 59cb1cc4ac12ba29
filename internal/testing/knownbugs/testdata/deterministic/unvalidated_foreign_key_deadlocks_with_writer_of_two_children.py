"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

A block adds a NOT VALID foreign key. Another transaction inserts into an old child of the parent and then into the altered table, and the block commits.
Expected: the writer waits, and both commit.
Actual: the commit waits for the writer's ROW SHARE lock of the parent, so the writer gets 40P01.
--control leaves out the insert into the old child.
"""
from harness import *

with Postgres() if "--postgres" in sys.argv else Cluster() as server:
    migrator, writer, observer = server.connect(0), server.connect(1), server.connect(0)
    migrator.execute("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1)")
    migrator.execute("CREATE TABLE children (parent_id int REFERENCES parents); CREATE TABLE notes (parent_id int)")
    migrator.execute("BEGIN; ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID")
    writer.execute("BEGIN" if IS_CONTROL else "BEGIN; INSERT INTO children VALUES (1)")
    insert = start_waiting_statement(writer, "INSERT INTO notes VALUES (1)", observer)
    outcomes = [get_outcome(migrator, "COMMIT"), insert.result()]
finish(outcomes == ["COMMIT", "INSERT 0 1"], f"the outcomes are {outcomes}")
