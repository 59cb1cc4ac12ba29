# backup stop confirms an archive with a missing segment

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** After the segments of the only base backup were deleted, `backup stop` succeeded, and the restore failed.
- **Cause:** The command checks that the log files exist, and reads no data file.
- **Open:** [Missing log files are noticed](stop-confirmed-a-log-with-a-missing-file.md). Nothing was tried for other damage.
- **Left to try:** Compare the base backup's manifest with the names and sizes of its files, and take a new one if they differ.
- **Test:** `stop_confirms_archive_with_missing_segment.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
