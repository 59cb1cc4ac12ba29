# A continuous backup does not resume after a recovery of meta that has lost its restart

- **Found by:** An independent tester of [the fix to a wider bug](archive-stops-after-meta-recovery.md) (a model).
- **Symptom:** The backup was stopped and started again while meta's survivor was down. After `admin recover` and a restart of the gateway, nothing was archived. A restore gave the state
  before the loss, and warned that the archive lacks the last commits. `backup stop`, which exits with 1, and a new start resumed it.
- **Cause:** The recovered slot has the ID of the first stream, and the last log files have that of the second. The archiver skips only files of its own stream.
- **Open:** No fix was tried. A recovered copy of a cluster whose original has restarted its backup sees the same archive.
- **Test:** `archive_stops_after_lost_restart_of_backup.py` in testing/knownbugs, an expected failure.
- **Cost:** None, without a fix.
