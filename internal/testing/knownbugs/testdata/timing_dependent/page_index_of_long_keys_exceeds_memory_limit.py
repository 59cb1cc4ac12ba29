"""A store stays within --memory-limit.

A table's key is a URL of 3,000 bytes and a version. Each URL has 20 rows of 1 KB. The rows settle, and a store restarts.
Expected: the idle store stays within --memory-limit=128MiB.
Actual: it exceeds the limit, by more as the table grows. Each page's separator repeats the URL, and all separators are in
the heap, so the page indexes take over half as much memory as the files take disk space.

The control has URLs of 30 bytes.
"""
from harness import *

LIMIT_MIB, URL_COUNT, VERSION_COUNT, BATCH_URL_COUNT = 128, 4000, 20, 50
URL_LENGTH = 30 if IS_CONTROL else 3000
FLAGS = [f"--store-flag=--memory-limit={LIMIT_MIB}MiB", "--meta-flag=--gc-delay=500ms", "--store-flag=--settle-delay=1s"]

with Cluster(gateway_count=1, flags=FLAGS) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE pages (url bytea, version int, content bytea, PRIMARY KEY (url, version))")
    for start in range(0, URL_COUNT, BATCH_URL_COUNT):
        with connection.cursor().copy("COPY pages FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["bytea", "int4", "bytea"])
            for index in range(start, start + BATCH_URL_COUNT):
                url = b"%08d" % index + os.urandom(URL_LENGTH - 8)
                for version in range(VERSION_COUNT):
                    copy.write_row((url, version, os.urandom(900)))
    cluster.run_admin("erase", check=True)  # Settles the rows into segment files.
    cluster.restart("store-1")
    cluster.wait_until_healthy()
    time.sleep(3)
    status = Path(f"/proc/{cluster.processes['store-1']['pid']}/status").read_text()
    resident_mib = int(status.split("VmRSS:")[1].split()[0]) // 1024
    file_mib = sum(path.stat().st_size for path in (cluster.data / "store-1").glob("data/segments/*.seg")) >> 20
    finish(resident_mib <= LIMIT_MIB, f"an idle store with {file_mib} MiB of files has {resident_mib} MiB resident, with --memory-limit={LIMIT_MIB}MiB")
