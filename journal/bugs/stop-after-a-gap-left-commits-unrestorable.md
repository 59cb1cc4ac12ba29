# A stop after a gap left commits unrestorable

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** `backup stop` during the base backup that follows a gap succeeded, and canceled that base backup. A restore without `--at`
  just after a recovery gave the state from before it.
- **Cause:** `stop` waited for the slot's cursor and two log files, whether or not their chain had a base backup. That restore did not wait
  at all.
- **Fix:** Start, stop and that restore share `waitUntilRestorable`. A stop that has to give up exits with an error, and the restore warns.
- **Rejected:** The first version accepted the last log file of the previous stream in an idle cluster. An existing test caught that.
- **Test:** `TestCommandsWaitForTheBaseBackupAfterAGap`.
- **Cost:** A start takes one more log interval of 1 s, and a restore of the latest state in the archiving cluster up to two.
