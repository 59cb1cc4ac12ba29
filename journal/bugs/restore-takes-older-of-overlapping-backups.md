# A restore took the older of two overlapping backups

- **Found by:** an independent tester of backups (a model).
- **Symptom:** A row that a successful backup held was missing after a restore without `--backup`.
- **Cause:** Backups were numbered when they ended, and any file that sorted last counted as the latest.
- **Fix:** The number is read before and after the snapshot, which is repeated if they differ. Among backups of the highest number, the commit timestamp decides. Other file names count as 0. Timestamps alone would not do, since a restored cluster starts with lower ones.
- **Test:** `TestLatestBackupHasLatestSnapshot` for the choice of a restore, and `TestBackupThatEndsLastKeepsTheNumberOfItsSnapshot` for the number of a backup.
- **Cost:** One more listing of the location. Overlapping backups can share a number.
