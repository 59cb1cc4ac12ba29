# A failed continuous backup of release 0.4 hides an ordinary backup

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** A cluster of 0.4 was lost during its first base backup. A restore without `--backup` failed, although the location had an intact ordinary backup.
- **Cause:** The log files of that release do not tell a failed start from a lost base backup, where the older backup would silently lack commits.
- **Open:** Starts of this release are recognized. For the others the error names both possible causes, and the `--backup` to pass.
- **Left to try:** Nothing. A cluster of 0.4 that is lost just before it writes the file `base` leaves the same files as a confirmed backup that has lost that file, so
  any rule that restores the first also restores the second without its confirmed commits.
- **Test:** `failed_continuous_start_of_previous_release_hides_backup.py` in testing/knownbugs, an expected failure, and `TestLatestRestoreWithoutABaseNamesTheOrdinaryBackup`.
- **Cost:** None, since nothing changed.
