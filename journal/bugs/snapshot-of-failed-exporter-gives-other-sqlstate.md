# The snapshot of a failed exporter gives another SQLSTATE

- **Found by:** An independent reviewer of the fixes to locks (a model).
- **Symptom:** The import gave 42704 while the exporter's failed block was open. PostgreSQL gives 55000 until its `ROLLBACK`.
- **Cause:** The importer [asks only whether the exporter is open](snapshot-is-imported-after-its-exporter-ends.md), and a failed one counts as ended.
- **Open:** No fix was attempted.
- **Left to try:** A third answer for a failed block.
- **Test:** `snapshot_of_failed_exporter_gives_other_sqlstate.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
