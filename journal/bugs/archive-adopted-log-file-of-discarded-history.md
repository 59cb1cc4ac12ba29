# An archive adopted the log file of a discarded history

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** All disks returned to a copy that was one log file behind the archive. `backup stop` succeeded, and the restore had the discarded rows instead of later ones with the same timestamps.
- **Cause:** The archiver took the file for that of a deposed owner of its slot, since the stream ID was equal.
- **Fix:** It adopts a file only if the cluster's own time of the file's last commit is not after the file. Otherwise it reports a problem, as it does when it is further behind.
- **Test:** `TestLogFileOfADiscardedHistoryIsNotAdopted`.
- **Cost:** One call to meta for an adopted file. The check relies on a clock that did not return with the disks.
