# A backup with more than 46 MiB of definitions could not be restored

- **Found by:** a developer (a model).
- **Symptom:** The backup succeeded. Its restore exceeded the size of a commit, and reported 40003.
- **Cause:** A catalog can have 256 MiB, but a restore creates it in one commit. `Job.Commit` took every error without a reply for an unknown outcome.
- **Fix:** The backup fails with 54000 before it writes a file, and the restore of an earlier one reports 54000. Several commits were rejected, since a restore must be atomic.
- **Test:** `TestBackupRefusesDefinitionsThatNoRestoreCouldCommit`. No test covers the restore's error code.
- **Cost:** A cluster with more than 44 MiB of definitions can only be dumped.
