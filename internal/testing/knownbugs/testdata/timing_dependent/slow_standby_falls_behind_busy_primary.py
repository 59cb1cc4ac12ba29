"""docs/backup.md: a standby follows the archive, and `admin promote` applies the rest while the primary is running.

Each request of the standby to S3 takes 3 s. The primary writes up to 4 MiB in every second.
Expected: the standby's lag does not grow from one commit to the next.
Actual: it applies about 12 MiB in three requests, so it never reaches the end of the archive.
--control delays each request by 0.3 s.
"""
from harness import *

LOCATION, DELAY_SECONDS = "s3://backups/shop", 0.3 if IS_CONTROL else 3
is_delayed = threading.Event()


class Minio(Server):
    def start(self):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.address = probe.getsockname()
        os.environ.update(AWS_ENDPOINT_URL_S3="http://%s:%d" % self.address, AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="test-user", AWS_SECRET_ACCESS_KEY="test-secret",
                          MINIO_ROOT_USER="test-user", MINIO_ROOT_PASSWORD="test-secret", MINIO_BROWSER="off", MINIO_UPDATE="off")
        (self.directory / "data" / "backups").mkdir(parents=True)
        self.spawn(["minio", "server", "--address", "%s:%d" % self.address, "--certs-dir", self.directory / "certs", self.directory / "data"])
        wait_until(lambda: "API:" in (self.directory / "log").read_text(), 60, "MinIO")


def copy_bytes(reader, writer):
    with contextlib.suppress(OSError):
        while data := reader.recv(1 << 16):
            if is_delayed.is_set() and data.startswith((b"GET /", b"PUT /", b"HEAD /")):
                time.sleep(DELAY_SECONDS)
            writer.sendall(data)
        writer.shutdown(socket.SHUT_WR)


def proxy_connections(listener, address):
    while True:
        connections = listener.accept()[0], socket.create_connection(address)
        for arguments in (connections, connections[::-1]):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


with Minio() as minio, Cluster(gateway_count=1) as primary:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=proxy_connections, args=(listener, minio.address), daemon=True).start()
    os.environ["AWS_ENDPOINT_URL_S3"] = "http://%s:%d" % listener.getsockname()
    with Cluster(gateway_count=1) as standby:
        primary.connect().execute("CREATE TABLE orders (creation_time float8, note text)")
        primary.run_ordex("backup", "--dsn", primary.dsns[0], "--to", LOCATION, "--continuous", timeout=100, check=True)
        standby.run_ordex("restore", "--dsn", standby.dsns[0], "--from", LOCATION, "--follow", timeout=100, check=True)
        is_delayed.set()
        writer, reader, lags, previous_time, end_time = primary.connect(), standby.connect(), [], None, time.time() + 40
        while time.time() < end_time or len(lags) < 3:
            writer.execute("INSERT INTO orders SELECT %s, repeat('x', 4096) FROM generate_series(1, 200)", [time.time()])
            applied_time, = reader.execute("SELECT max(creation_time) FROM orders").fetchone()
            if applied_time != previous_time:
                previous_time = applied_time
                lags.append(round(time.time() - applied_time, 1))
            time.sleep(0.2)
finish(lags[-1] < lags[0] + 4, f"the lags after the standby's commits were {lags} s")
