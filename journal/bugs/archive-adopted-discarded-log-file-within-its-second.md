# An archive adopted a discarded log file within the second of that file

- **Found by:** A developer (a model), by repeating `TestLogFileOfADiscardedHistoryIsNotAdopted`, which failed in 2 of 275 runs. It was not shown on real processes.
- **Symptom:** All disks returned to a copy that was one log file behind the archive, and the cluster assigned that file's last timestamp again within the same second of the clock.
  The archiver adopted the file, so the archive mixed two histories.
- **Cause:** [The check of an adopted file](archiver-could-refuse-its-own-log-file.md) compared whole seconds, although meta rounds a time to a second only after a million later samples.
- **Fix:** It compares at the resolution of 250 µs while fewer than 524,288 timestamps follow the commit.
- **Test:** `TestRoundedCommitTimeIsNotLater`. With a clock offset that put the file at the start of a second, the simulation test failed 80 of 80 runs before the fix, and none of 80 after it.
- **Cost:** One more call to meta for an adopted file. If the refused backup is left running beyond that count, the check compares whole seconds again, and can adopt such a file.
