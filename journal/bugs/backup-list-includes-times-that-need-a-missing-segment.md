# The list of backups includes times that need a missing segment

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** After the segments of the only base backup were deleted, `backup list` printed the same range, and the restore failed.
- **Cause:** The command reads no data file, and notices only missing log files.
- **Fix:** It verifies every file, also of ordinary backups, and warns of each damaged one. A restore of an idle time just before a base backup no longer starts from that base.
- **Test:** `TestListOmitsDamagedBackups`, `TestDamagedArchiveNamesItsLastRestorableTime`.
- **Cost:** The command downloads the whole location. So does, for the earlier files, the error of a restore from a damaged base backup.
