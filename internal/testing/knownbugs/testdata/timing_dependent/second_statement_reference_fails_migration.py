"""A REPEATABLE READ migration cannot commit if a statement after its first references a busy table that it then reads.

Actual: COMMIT gives 40001, although the only other write is an INSERT into another child of the parent.
With --control the statement with the foreign key is the first.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, finish, get_outcome

statements = ["CREATE TABLE themes (id int PRIMARY KEY)", "CREATE TABLE profiles (user_id int PRIMARY KEY REFERENCES users)"]
with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    migration, writer = cluster.connect(0), cluster.connect(1)
    migration.execute("CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE orders (user_id int REFERENCES users)")
    migration.execute("INSERT INTO users VALUES (1), (2)")
    migration.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    for statement in reversed(statements) if IS_CONTROL else statements:
        migration.execute(statement)
    write = executor.submit(get_outcome, writer, "INSERT INTO orders VALUES (1)")
    wait([write], timeout=2)
    outcomes = [get_outcome(migration, statement) for statement in ("INSERT INTO profiles SELECT id FROM users", "COMMIT")]
    write_outcome = write.result()
finish(outcomes[-1] == "COMMIT", f"the migration gave {outcomes}, and the write {write_outcome}")
