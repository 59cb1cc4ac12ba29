# A full archive never deleted its expired backups

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** On a full location, a lower `--retain` freed nothing, and archiving never resumed.
- **Cause:** An archiver began to delete only after its first log file, and each failure starts a new archiver.
- **Fix:** If that file fails, it deletes what has expired, unless another cluster has taken over or its own stream has no base backup.
- **Test:** `TestArchiveThatCannotBeWrittenExpires`, which fails without the fix.
- **Cost:** A listing at each retry of a failing archive.
