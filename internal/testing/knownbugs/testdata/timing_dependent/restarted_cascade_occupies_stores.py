"""A conflict restarts a statement, which then ends within a small multiple of its time on an idle table.

A DELETE cascades to 300,000 rows while other sessions update a few of them.
Expected: it ends within TIMEOUT_SECONDS. Without a conflict it takes under a second.
Actual: the one repeated attempt takes 17 s or more, in which the stores apply its prepares.
With --control there are no writers. With --postgres the script runs on PostgreSQL.
"""
import random
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, Postgres, finish, get_outcome

ROW_COUNT, WRITER_COUNT, TIMEOUT_SECONDS = 300_000, 0 if IS_CONTROL else 8, 10
is_stopped = threading.Event()


def place_orders(connection):
    connection.execute("SET lock_timeout = '100ms'")
    previous_id = None
    while not is_stopped.is_set():
        order_id = get_outcome(connection, "INSERT INTO orders (status) VALUES ('new') RETURNING id")
        order_id = previous_id if isinstance(order_id, str) else order_id[0][0]
        time.sleep(random.uniform(0.01, 0.05))
        get_outcome(connection, "UPDATE orders SET status = 'paid' WHERE id = %s", [previous_id])
        previous_id = order_id


def delete_parent(connection):
    start_time = time.time()
    outcome = get_outcome(connection, "DELETE FROM shops")
    print(f"deletion: {outcome} after {time.time() - start_time:.1f} s")
    return outcome


with (Postgres if "--postgres" in sys.argv else Cluster)() as server:
    connection = server.connect(0)
    connection.execute("CREATE TABLE shops (id int PRIMARY KEY); INSERT INTO shops VALUES (1); CREATE TABLE orders (id bigserial PRIMARY KEY, status text, shop int DEFAULT 1 REFERENCES shops ON DELETE CASCADE); CREATE INDEX ON orders (shop)")
    connection.execute(f"INSERT INTO orders (status) SELECT 'paid' FROM generate_series(1, {ROW_COUNT})")
    connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
    writers = [threading.Thread(target=place_orders, args=(server.connect(1),), daemon=True) for _ in range(WRITER_COUNT)]
    for writer in writers:
        writer.start()
    time.sleep(1)
    outcome = delete_parent(connection)
    is_stopped.set()
    for writer in writers:
        writer.join(30)
finish(outcome != "ERROR 57014", f"the deletion beside {WRITER_COUNT} writers gave {outcome}")
