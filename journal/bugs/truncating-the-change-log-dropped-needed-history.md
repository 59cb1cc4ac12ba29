# Truncating the change log dropped needed history

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** A slot that was invalidated for its size ended the reads of times within `--history-retention`. `admin erase` made `SET
  TRANSACTION SNAPSHOT` fail for a transaction that it was waiting for.
- **Cause:** Every truncation dropped the catalogs and commit times below its cursor at once.
- **Fix:** From cluster version 5 on, a truncation for size leaves the history, and that of an erasure only refuses earlier times. The GC
  watermark then drops them.
- **Test:** `TestOversizedLogKeepsTheHistory`, `TestErasureKeepsTheSnapshotOfAnOpenExporter`.
- **Cost:** An erasure during which the catalog changes, as it does when statistics are replaced, waits once more for the GC watermark.
