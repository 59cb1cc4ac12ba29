# A small write waited behind a window that was too wide

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** After large inserts of narrow rows, a burst of wide rows delayed single-row writes by 1.2 to 1.7 s on links of 10 MB/s.
- **Cause:** The window of large writes kept the width that it had learned from cheap commands.
- **Fix:** It returns to its first width after one idle second. A change of rows without a pause still overshoots once.
- **Test:** `TestIdleBulkWindowForgetsItsWidth`.
- **Cost:** A large write after a pause needs a few round trips to reach its full rate. Not timed.
