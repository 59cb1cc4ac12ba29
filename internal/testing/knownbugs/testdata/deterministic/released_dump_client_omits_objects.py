"""A dump that exits with 0 has all objects, and its restore reuses no identity value.

After the upgrade, the machine that takes the nightly dump still has the binary of cdcf252. The gateway accepts it.
Expected: the dump is complete or is refused, as pg_dump refuses a newer server and as old nodes are refused.
Actual: it exits with 0 and has the current format's header and trailer, but no foreign key, view, sequence or role. The current
`ordex restore` accepts it.
The control dumps with the current binary.
"""
from harness import *

COUNTS = """SELECT (SELECT count(*) FROM pg_constraint WHERE contype = 'f'), (SELECT count(*) FROM pg_class WHERE relname = 'open_orders'),
    (SELECT count(*) FROM pg_class WHERE relname = 'invoice_numbers'), (SELECT count(*) FROM pg_roles WHERE rolname = 'reporting')"""
with Cluster(gateway_count=1) as source, Cluster(gateway_count=1) as target:
    source.connect().execute("""CREATE TABLE customers (id serial PRIMARY KEY); INSERT INTO customers DEFAULT VALUES;
        CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers);
        CREATE VIEW open_orders AS SELECT id FROM orders; CREATE SEQUENCE invoice_numbers; CREATE ROLE reporting""")
    path = source.directory / "dump.sql"
    binary = os.environ["ORDEX" if IS_CONTROL else "ORDEX_RELEASED"]
    if subprocess.run([binary, "dump", "--dsn", source.dsns[0], "--file", path], capture_output=True).returncode:
        finish(not IS_CONTROL, "the dump was refused")
    target.run_ordex("restore", "--dsn", target.dsns[0], "--file", path, check=True)
    counts = get_outcome(target.connect(), COUNTS)
    next_id = get_outcome(target.connect(), "INSERT INTO customers DEFAULT VALUES RETURNING id")
finish(counts == [(1, 1, 1, 1)] and next_id == [(2,)], f"restored foreign keys, views, sequences and roles: {counts}; next ID: {next_id}")
