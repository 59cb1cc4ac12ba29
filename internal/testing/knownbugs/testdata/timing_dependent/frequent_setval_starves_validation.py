"""A standalone VALIDATE CONSTRAINT scans again and again (up to the 200 retries) while another session calls setval of the table's serial column once a second.

Expected, as in PostgreSQL: it ends after one scan. Actual: each setval, or ANALYZE with --analyze, stores a new version of the table, so the
commit is refused and the statement is retried. With --control, the other session calls nextval.
Cause: a standalone VALIDATE holds no lock that makes those changes wait (ddl/table_lock.go), and does not apply its result to the latest version.
"""
from harness import *

OTHER = "SELECT nextval('t_id_seq')" if IS_CONTROL else "ANALYZE t" if "--analyze" in sys.argv else "SELECT setval('t_id_seq', 5000)"
with Cluster() as cluster:
    migration, other = cluster.connect(0), cluster.connect(1)
    migration.execute("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 600)")
    for name in ("first", "second"):
        migration.execute(f"ALTER TABLE t ADD CONSTRAINT {name} CHECK (md5(repeat('x', 2000000 + id)) <> '') NOT VALID")
    start_time = time.time()
    migration.execute("ALTER TABLE t VALIDATE CONSTRAINT first")
    scan_seconds = time.time() - start_time
    migration.execute("ALTER TABLE t DROP CONSTRAINT first")
    migration.execute(f"SET statement_timeout = {int(min(max(10 * scan_seconds, 30), 60) * 1000)}")
    start_time = time.time()
    validation = ThreadPoolExecutor(1).submit(get_outcome, migration, "ALTER TABLE t VALIDATE CONSTRAINT second")
    while not validation.done():
        other.execute(OTHER)
        time.sleep(1)
    elapsed_seconds = time.time() - start_time
finish(validation.result() == "ALTER TABLE", f"VALIDATE took {scan_seconds:.1f} s alone, and gave {validation.result()} after {elapsed_seconds:.1f} s beside {OTHER}")
