"""A store keeps its reserve, and exits for lack of space only if another program takes it.

One store has a disk of 100 MiB and two have 900 MiB (tmpfs, so the script needs the right to mount). Eight sessions insert
rows of 3 MB, and a store with a large disk is paused for 4 s. The table is truncated between the rounds.
Expected: inserts wait or give 53100, and all stores keep running.
Actual: in about one run of four, the small disk fills completely, and its store exits. --control leaves out the pause.
"""
import itertools
from concurrent.futures import ThreadPoolExecutor

from harness import *

DISK_SIZES_MIB, ROW_BYTES = (100, 900, 900), 3_000_000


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


def insert_rows(deadline):
    with cluster.connect() as connection:
        while time.time() < deadline:
            if get_outcome(connection, "INSERT INTO files VALUES (%s, %b)", [next(row_ids) * 331 % 8000, os.urandom(ROW_BYTES)]) != "INSERT 0 1":
                time.sleep(0.3)


def sample_free_space(seconds):
    deadline = time.time() + seconds
    while time.time() < deadline:
        free_sizes.append(shutil.disk_usage(cluster.mount_points[0]).free >> 20)
        time.sleep(0.02)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Unmounts the disks.
flags = ["--store-flag=--memory-limit=400MiB", "--meta-flag=--gc-delay=1s"]
with SmallDiskCluster(gateway_count=1, flags=flags) as cluster, ThreadPoolExecutor(8) as executor:
    row_ids = itertools.count()
    cluster.connect().execute("CREATE TABLE files (id int PRIMARY KEY, content bytea) WITH (split_count = 8, split_min = 0, split_max = 8000)")
    for round_index in range(5):
        free_sizes = []
        writers = [executor.submit(insert_rows, time.time() + 12) for _ in range(8)]
        sample_free_space(1 + round_index % 3)
        if not IS_CONTROL:
            cluster.send_signal("store-2", signal.SIGSTOP)
        sample_free_space(4)
        cluster.send_signal("store-2", signal.SIGCONT)
        while not all(writer.done() for writer in writers):
            sample_free_space(0.1)
        print(f"round {round_index}: free MiB on the small disk: {free_sizes[::40]}, least {min(free_sizes)}", flush=True)
        if not cluster.is_running("store-1"):
            finish(False, "store-1 has exited: " + cluster.read_log("store-1").splitlines()[-1][-200:])
        cluster.connect().execute("TRUNCATE files")
        time.sleep(3)
    finish(True, "all stores run")
