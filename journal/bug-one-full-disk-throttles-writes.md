# One full disk throttles the writes of its groups

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** One full follower with a disk of 48 MiB limited writes to about 0.5 MB/s, although the majority had 500 MiB free. d01c3c0 does the same.
- **Open:** The rate follows the fullest responsive replica, also while the leader withholds entries from it. On disks of 20 GiB or more the rate is at least 64 MiB/s. No fix was tried.
- **Test:** `one_full_disk_throttles_writes.py` in testing/knownbugs, an expected failure.
