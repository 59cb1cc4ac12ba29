"""docs/transactions.md: meta finds a deadlock about 10 ms after its last wait begins, and the youngest member fails with 40P01.

Each of two transactions updates some rows, and then writes all 30,000. Each needs rows of the other's earlier statement, so one must fail.
Expected: 40P01 within 5 s. PostgreSQL gives it after 1 s.
Actual: on stores of 128 MiB, the statements first restart three times each, which takes about 9 s.
--control omits the earlier updates.
"""
from harness import *

TIMEOUT_SECONDS = 5
UPSERT = "INSERT INTO t SELECT g, g, g, 0, 0, '' FROM generate_series(1, 30000) g ON CONFLICT (k) DO UPDATE SET balance = t.balance + 1, u = -t.u"
REINSERT = "WITH old AS (DELETE FROM t RETURNING *) INSERT INTO t SELECT id, k, u, tag + 1, balance + 1, padding FROM old"

with Postgres() if "--postgres" in sys.argv else Cluster(store_count=4, flags=["--store-flag=--memory-limit=128MiB"]) as server:
    first, second = server.connect(0), server.connect(1)
    first.execute("CREATE TABLE t (id int PRIMARY KEY, k int UNIQUE, u int UNIQUE, tag int, balance bigint, padding text); CREATE INDEX ON t (tag)")
    first.execute("INSERT INTO t SELECT g, g, g, 0, 0, repeat('x', 200) FROM generate_series(1, 30000) g")
    if isinstance(server, Cluster):
        server.run_admin("split", "--table", "t", "--count", 6, check=True)
        server.run_admin("scatter", "--table", "t", check=True)
    for session, condition in ((first, "id BETWEEN 9485 AND 10984"), (second, "id BETWEEN 12004 AND 27003")):
        session.execute("BEGIN; SET LOCAL statement_timeout = '30s'")
        if not IS_CONTROL:
            session.execute("UPDATE t SET balance = balance + 1 WHERE " + condition)
    start_time = time.time()

    def run_statement(session, sql):
        result = get_outcome(session, sql), round(time.time() - start_time, 1)
        session.execute("ROLLBACK")
        return result

    outcomes = list(ThreadPoolExecutor(2).map(run_statement, (first, second), (UPSERT, REINSERT)))
is_late = any(outcome == "ERROR 40P01" and seconds > TIMEOUT_SECONDS for outcome, seconds in outcomes)
finish(not is_late, f"the outcomes and their seconds are {outcomes}")
