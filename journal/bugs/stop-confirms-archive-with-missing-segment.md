# backup stop confirms an archive with a missing segment

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** After the segments of the only base backup were deleted, `backup stop` succeeded, and the restore failed.
- **Cause:** The command checks that the log files exist, and reads no data file.
- **Fix:** `stop` and a repeated start read the base backup, and the log files with their parts and exports. After damage they wait for a new base backup, and
  still exit with an error, since the times before it are lost. The archiver makes the same check regularly. Names and sizes alone would miss an altered file.
- **Test:** `TestStopTakesANewBaseIfAFileIsDamaged`, `TestArchiverReplacesADamagedBase`, `TestStartDoesNotConfirmALogWithAMissingFile`.
- **Cost:** One gateway downloads the newest base backup and its log for each such command, and the archiver spends up to 1% of its time on that.
