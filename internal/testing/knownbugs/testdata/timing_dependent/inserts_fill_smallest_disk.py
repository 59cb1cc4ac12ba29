"""I24: a store whose disk is full falls behind; its own files never fill the disk. It exits only if another program takes the reserve.

One store has a disk of 48 MiB and two have 192 MiB (tmpfs, so the script needs the right to mount). One client inserts 60 MB.
Expected: the first store falls behind and stays up.
Actual: it exits with ENOSPC while it writes a table of its delta.

The control gives all stores 48 MiB, and stops at the first 53100.
"""
from harness import *

DISK_SIZES_MIB = (48, 48, 48) if IS_CONTROL else (48, 192, 192)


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

    def list_space_errors(self):
        return [f"{name}: {line}" for name in self.get_names("store") for line in self.read_log(name).splitlines() if line.startswith("ordex: the disk is full")]


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Unmounts the disks.
with SmallDiskCluster(gateway_count=1, flags=["--store-flag=--memory-limit=400MiB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE files (id int PRIMARY KEY, content bytea)")
    for index in range(120):
        if get_outcome(connection, "INSERT INTO files VALUES (%s, %b)", [index, os.urandom(500_000)]) != "INSERT 0 1" or cluster.list_space_errors():
            break
    time.sleep(5)
    errors = cluster.list_space_errors()
    finish(not errors, f"stores that exited: {errors}")
