# ANALYZE and setval do not wait for a validation of their table

- **Found by:** An independent tester of the core (a model). Release 0.4 has it too.
- **Symptom:** A block that has run `VALIDATE CONSTRAINT`, `ANALYZE` or `ALTER INDEX ... RENAME` gets 40001 at its commit after another session's standalone `ANALYZE`, `COMMENT`, `GRANT` or `setval` of a serial column of that table.
  Outside a block, `VALIDATE CONSTRAINT` scans again after each of them, so one every second keeps a longer scan from ending.
- **Cause:** Each stores a new version of the table under `ACCESS SHARE`, which does not conflict with `SHARE UPDATE EXCLUSIVE`. The validation then commits a change of an outdated version.
- **Open:** No fix was attempted. The stronger lock would cost each `setval` three commits and a wait for a failed gateway, and PostgreSQL's `setval` waits for no table.
  Marking the constraint valid in the latest version is unsound without a lock during the scan, since it may have been dropped and added again.
- **Left to try:** Hold `SHARE UPDATE EXCLUSIVE` from before the scan, and apply the change to a version that differs only in statistics or sequences.
- **Test:** `analyze_fails_commit_of_locked_validation.py` and `frequent_setval_starves_validation.py` in testing/knownbugs, expected failures.
- **Cost:** None, since nothing changed.
