# A failed start hid earlier backups

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** After `backup --continuous` had failed before its base backup, a restore failed with "no restorable time", although the
  location had an intact backup.
- **Cause:** The archiver writes log files before its base backup, and they looked like those of a chain whose base backup was lost.
- **Fix:** A log file says whether its stream has had a base backup. The restore skips the streams that never had one. A start succeeds only
  once a log file says so. Files of 0.4 lack the field, so the error remains for them, with a hint.
- **Rejected:** Falling back whenever the base backup is absent would silently give an old state after damage.
- **Test:** `TestFailedStartHidesNoEarlierState`.
- **Cost:** Two fields in a log file, which 0.4 ignores.
