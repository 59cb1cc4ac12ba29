"""docs/internals/storage.md: the window of large writes widens to about 32,000 keys "while the network is what they wait for".

The links between stores delay each chunk of bytes by a random 10 to 40 ms.
Expected: a large INSERT is faster than with a constant 40 ms.
Actual: it is no faster, since most commands take over twice as long as the fastest, and the window stays narrow. It must be 15% faster to pass.
--control uses a constant 25 ms. The script depends on timing.
"""
import queue, random

from harness import *


class DelayedCluster(Cluster):
    delay_range_seconds = (0, 0)

    def _copy_bytes(self, reader, writer, link):
        chunks, is_delayed = queue.SimpleQueue(), all(name.startswith("store") for name in link)

        def send_chunks():
            with contextlib.suppress(OSError):
                while chunk := chunks.get():
                    time.sleep(max(chunk[0] - time.time(), 0))
                    writer.sendall(chunk[1])
            for connection in (reader, writer):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
        threading.Thread(target=send_chunks, daemon=True).start()
        with contextlib.suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := reader.recv(1 << 20):
                chunks.put((time.time() + is_delayed * random.uniform(*self.delay_range_seconds), data))
        chunks.put(None)


def measure_insert_seconds(cluster, delay_range_seconds):
    cluster.delay_range_seconds = delay_range_seconds
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, quantity int)")
        time.sleep(2)
        start_time = time.time()
        connection.execute("INSERT INTO items SELECT n, n FROM generate_series(1, 1000000) n")
        return time.time() - start_time


with DelayedCluster(gateway_count=1) as cluster:
    cluster.enable_proxies()
    constant_seconds = measure_insert_seconds(cluster, (0.04, 0.04))
    varying_seconds = measure_insert_seconds(cluster, (0.025, 0.025) if IS_CONTROL else (0.01, 0.04))
finish(varying_seconds < 0.85 * constant_seconds, f"the INSERT took {varying_seconds:.1f} s, and {constant_seconds:.1f} s with a constant 40 ms")
