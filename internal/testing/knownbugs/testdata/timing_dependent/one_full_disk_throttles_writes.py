"""One full disk stops nothing (docs/guarantees.md).

One store has a disk of 48 MiB and two have 600 MiB (tmpfs, so the script needs the right to mount). Eight sessions insert 100 rows of 900 kB.
Expected: the first store falls behind, and the inserts end within 40 s.
Actual: they are throttled to about 0.5 MB/s, although the majority has 500 MiB free.
--control gives all stores 600 MiB.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

DISK_SIZES_MIB, ROW_COUNT, TIMEOUT_SECONDS = (600 if IS_CONTROL else 48, 600, 600), 100, 40


class SmallDiskCluster(Cluster):
    def start(self):
        self.mount_points = []
        for number, size_mib in enumerate(DISK_SIZES_MIB, 1):
            path = self.directory / "data" / f"store-{number}"
            path.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True)
            self.mount_points.append(path)
        super().start()

    def stop(self):
        super().stop()
        for path in self.mount_points:
            subprocess.run(["umount", "--lazy", path])


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Unmounts the disks.
with SmallDiskCluster(gateway_count=1, flags=["--store-flag=--memory-limit=400MiB"]) as cluster, ThreadPoolExecutor(8) as executor:
    cluster.connect().execute("CREATE TABLE files (id int PRIMARY KEY, content bytea)")
    start_time = time.time()

    def insert_row(row_id):
        if time.time() - start_time < TIMEOUT_SECONDS:
            with cluster.connect() as connection:
                return get_outcome(connection, "INSERT INTO files VALUES (%s, %b)", [row_id, os.urandom(900_000)])

    inserted_count = list(executor.map(insert_row, range(ROW_COUNT))).count("INSERT 0 1")
    free_sizes = [shutil.disk_usage(path).free >> 20 for path in cluster.mount_points]
    running_count = sum(map(cluster.is_running, cluster.get_names("store")))
    finish(inserted_count == ROW_COUNT, f"{inserted_count} of {ROW_COUNT} rows in {time.time() - start_time:.0f} s; free MiB: {free_sizes}; {running_count} stores run")
