# An archiver could refuse its own log file

- **Found by:** An independent tester of recent fixes (a model), by reading. On real processes, 190 lost replies to uploads and an outage of 11 minutes did not show it.
- **Symptom:** Expected: after a lost reply, the archive stops for good, and reports that the disks have returned to an earlier state.
- **Cause:** [The check of an adopted file](archive-adopted-log-file-of-discarded-history.md) compared commit times exactly. Meta rounds them up to 250 µs, and after a million samples to a second.
- **Fix:** It compares whole seconds.
- **Test:** `TestRoundedCommitTimeIsNotLater`.
- **Cost:** It misses disks that return and repeat the file's commits within the second of that file. [A later fix](archive-adopted-discarded-log-file-within-its-second.md) limits that to old commits.
