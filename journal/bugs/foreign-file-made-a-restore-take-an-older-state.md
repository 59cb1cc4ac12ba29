# A foreign file made a restore take an older state

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** With a `README.txt` in `manifests/`, a restore took the end of a stopped continuous backup in place of a later backup.
- **Cause:** It parsed the time of the last name. It also compared the clocks of a gateway and of meta, in whole seconds.
- **Fix:** A backup and an archive of one cluster are compared by timestamp, and others by the latest time of all names.
  `backup list` omits such a file.
- **Test:** `TestLatestRestoreComparesTimestampsOfBackupAndArchive`.
- **Cost:** The restore reads the latest manifest and the base backups once more.
