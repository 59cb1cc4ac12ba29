"""docs/backup.md: `admin promote` applies the rest of the archive and ends it, while the primary may be running.

Each request of the standby to S3 takes 1.2 s. The primary adds a log file each second.
Expected: the standby becomes writable.
Actual: it never reaches the end of the archive, and the command fails after a minute.
--control stops the primary first.
"""
from harness import *

LOCATION, DELAY_SECONDS = "s3://backups/shop", 1.2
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
        primary.connect().execute("CREATE TABLE orders (id int PRIMARY KEY)")
        primary.run_ordex("backup", "--dsn", primary.dsns[0], "--to", LOCATION, "--continuous", timeout=100, check=True)
        standby.run_ordex("restore", "--dsn", standby.dsns[0], "--from", LOCATION, "--follow", timeout=100, check=True)
        if IS_CONTROL:
            primary.stop()
        is_delayed.set()
        result = standby.run_admin("promote", timeout=120)
        outcome = get_outcome(standby.connect(), "INSERT INTO orders VALUES (1)")
finish(outcome == "INSERT 0 1", f"an insert gave {outcome}, expected INSERT 0 1; promote printed {result.stderr.strip()!r}")
