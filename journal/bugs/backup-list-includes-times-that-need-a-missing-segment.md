# The list of backups includes times that need a missing segment

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** After the segments of the only base backup were deleted, `backup list` printed the same range, and the restore failed.
- **Cause:** The command reads no data file, and notices only missing log files.
- **Open:** No fix was attempted.
- **Left to try:** Compare each base backup's manifest with the names and sizes of its files.
- **Test:** `backup_list_includes_times_that_need_a_missing_segment.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
