# An archiver refused its own log file after a crash of meta

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** The cluster crashed within 10 ms after a commit, and before its slot recorded the log file with that commit. After the restart, the archive stopped for good,
  and reported that the disks had returned to an earlier state.
- **Cause:** A regression of [the refusal of uncertain times](past-read-includes-later-commit-of-failed-leader.md). The last of that commit's samples has the time of the election, so
  [the check of an adopted file](archive-adopted-log-file-of-discarded-history.md) took the commit for a later one with the same timestamp.
- **Fix:** The check uses the earliest sample of the commit, in the interval that has them all.
- **Test:** `TestArchiveContinuesAfterACrashBetweenACommitAndItsSample`, which fails without the fix.
- **Cost:** None.
