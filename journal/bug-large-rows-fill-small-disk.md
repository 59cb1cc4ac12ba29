# Large rows fill a small disk

- **Found by:** An independent tester of disk faults (a model).
- **Symptom:** While another store was paused, rows of 3 MB filled a disk of 100 MiB, and its store exited, in 2 of 3 runs. No row was lost.
- **Open:** No fix was tried.
- **Test:** `large_rows_fill_small_disk.py` in testing/knownbugs, an expected failure.
