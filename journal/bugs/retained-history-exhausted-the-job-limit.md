# Retained history exhausted the job limit

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** With `--history-retention 1h`, the 4,097th job of an hour failed, and a continuous backup stopped with it.
- **Cause:** An ended job was forgotten only below the GC watermark, because the stores must keep the deletions of its indexes until then.
- **Fix:** At the limit, the oldest ended job passes its indexes to the next of its kind, and is forgotten. This needs cluster version 5.
- **Test:** `TestRetainedHistoryDoesNotExhaustTheJobLimit`.
- **Cost:** The stores keep those deletions slightly longer.
