"""ON CONFLICT DO NOTHING without a target skips a duplicate of a unique index that is being built.

Expected, as on PostgreSQL: no insert gives 23505.
Actual: writers maintain the building index, but it is no arbiter, so the second of two equal inserts gives 23505.
--control builds the index first.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    builder, writer, errors = cluster.connect(0), cluster.connect(1), set()
    builder.execute("CREATE TABLE items (id serial PRIMARY KEY, code int); INSERT INTO items (code) SELECT -n FROM generate_series(1, 100000) n")
    writer.execute("SET default_transaction_isolation = 'read committed'")
    build = executor.submit(get_outcome, builder, "CREATE UNIQUE INDEX ON items (code)")
    if IS_CONTROL:
        build.result()
    while not build.done() or IS_CONTROL and not errors:
        # The rollback keeps the duplicates from failing the build.
        errors.add(get_outcome(writer, "BEGIN; INSERT INTO items (code) VALUES (1) ON CONFLICT DO NOTHING; INSERT INTO items (code) VALUES (1) ON CONFLICT DO NOTHING"))
        writer.execute("ROLLBACK")
    finish("ERROR 23505" not in errors, f"the inserts gave {errors}")
