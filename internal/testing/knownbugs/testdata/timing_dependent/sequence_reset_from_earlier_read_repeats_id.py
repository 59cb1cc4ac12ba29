"""A sequence that is locked, and then set from a table's maximum, repeats no ID of a transaction that was open at the lock.

A session inserts a row and stays open. A migration alters the sequence and reads max(id). The session commits. The migration
moves the sequence behind the maximum that it has read, and commits.
Expected: as in PostgreSQL the read includes the row, or one of the transactions fails with 40001.
Actual: both commit and the next insert repeats the ID, if the position is set by ALTER SEQUENCE ... RESTART WITH, by a setval
whose query also reads the table, or if the table gets its values from an explicit nextval.
--control commits the insert before the migration.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

CASES = {
    "restart_with": ("DEFAULT nextval('ids')", "ALTER SEQUENCE ids RESTART WITH {next_id}"),
    "second_read": ("DEFAULT nextval('ids')", "SELECT setval('ids', {next_id} - 1, EXISTS (SELECT FROM orders))"),
    "explicit_nextval": ("", "SELECT setval('ids', {next_id}, false)"),
}
INSERT = "INSERT INTO orders VALUES (nextval('ids'))"


def has_duplicate_id(name):
    default, reset = CASES[name]
    writer, migration = (cluster.connect(index, options=f"-csearch_path={name}") for index in range(2))
    writer.execute(f"CREATE SCHEMA {name}; CREATE SEQUENCE ids; CREATE TABLE orders (id bigint {default})")
    writer.execute(INSERT)
    time.sleep(0.3)
    writer.execute("BEGIN; " + INSERT + ("; COMMIT" if IS_CONTROL else ""))
    # A build in which the migration waits for the writer needs this commit.
    timer = threading.Timer(20, get_outcome, [writer, "COMMIT"])
    timer.start()
    migration.execute("BEGIN; ALTER SEQUENCE ids RESTART")
    next_id = migration.execute("SELECT max(id) + 1 FROM orders").fetchone()[0]
    timer.cancel()
    outcomes = [get_outcome(writer, "COMMIT"), get_outcome(migration, reset.format(next_id=next_id)), get_outcome(migration, "COMMIT")]
    writer.execute(INSERT)
    ids = [row[0] for row in writer.execute("SELECT id FROM orders ORDER BY id")]
    print(f"{name}: {outcomes}, IDs {ids}\n", end="")
    return len(set(ids)) < len(ids)


with Cluster() as cluster, ThreadPoolExecutor() as executor:
    failed_names = [name for name, has_duplicate in zip(CASES, executor.map(has_duplicate_id, CASES)) if has_duplicate]
finish(not failed_names, f"cases with a repeated ID: {failed_names}")
