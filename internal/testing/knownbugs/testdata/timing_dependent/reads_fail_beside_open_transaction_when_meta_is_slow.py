"""With a round trip of over 150 ms to meta, every read of a row that an open transaction has written fails.

The links between the stores and meta get a round trip of 200 ms. All processes run and answer. One transaction has
updated a row and stays open, and another commits in the same group.

Expected: a SELECT returns the committed rows, a round trip later than usual.
Actual: it fails with 58000 after about 16 s, as does each repetition while the transaction is open.
--control uses a round trip of 120 ms.
"""
from harness import *
import queue

ROUND_TRIP_SECONDS = 0.12 if IS_CONTROL else 0.2


class DelayedCluster(Cluster):
    """Delays the bytes of delayed_links by half of ROUND_TRIP_SECONDS."""
    delayed_links = set()

    def _copy_bytes(self, reader, writer, link):
        chunks = queue.Queue()

        def receive_chunks():
            with contextlib.suppress(OSError):
                while data := reader.recv(1 << 16):
                    chunks.put((time.time() + ROUND_TRIP_SECONDS / 2 * (link in self.delayed_links), data))
            chunks.put(None)
        threading.Thread(target=receive_chunks, daemon=True).start()
        with contextlib.suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.time()))
                writer.sendall(data)
        for connection in (reader, writer):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


with DelayedCluster(gateway_count=1) as cluster:
    cluster.enable_proxies()
    writer, reader = cluster.connect(), cluster.connect()
    writer.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)")
    writer.execute("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    links = {(store, member) for store in cluster.get_names("store") for member in cluster.get_names("meta")}
    cluster.delayed_links = links | {link[::-1] for link in links}

    writer.execute("BEGIN")
    writer.execute("UPDATE accounts SET balance = 0 WHERE id = 1")
    reader.execute("UPDATE accounts SET balance = 200 WHERE id = 2")
    start_time = time.time()
    outcome = get_outcome(reader, "SELECT id, balance FROM accounts ORDER BY id")
    finish(outcome == [(1, 100), (2, 200)], f"the SELECT gave {outcome} after {time.time() - start_time:.1f} s")
