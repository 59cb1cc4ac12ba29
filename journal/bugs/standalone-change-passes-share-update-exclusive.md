# ANALYZE and setval do not wait for a validation of their table

- **Found by:** An independent tester of the core (a model). Release 0.4 has it too.
- **Symptom:** A block that has run `VALIDATE CONSTRAINT`, `ANALYZE` or `ALTER INDEX ... RENAME` got 40001 at its commit after another session's standalone `ANALYZE`, `COMMENT`, `GRANT` or `setval` of a serial column of that table.
  Outside a block, `VALIDATE CONSTRAINT` and `CREATE MATERIALIZED VIEW` scanned again after each of them, so one every second kept a longer scan from ending.
- **Cause:** Each stores a new version of the table under `ACCESS SHARE`, which does not conflict with `SHARE UPDATE EXCLUSIVE`. The validation then commits a change of an outdated version.
- **Fix:** From cluster version 4 on, a change that only validates, analyzes or adds a view moves onto a later version that differs only in statistics and the positions of sequences (`ddl/rebase_table.go`).
  That version must still accept the writers of the scanned one, which proves that the constraint was enforced throughout. The change moves before a schema statement and before the commit,
  never during a statement, which could store a table that it had resolved earlier and so undo a `setval`. No lock changed.
- **Rejected:** The stronger lock would cost each `setval` three commits and a wait for a failed gateway, and PostgreSQL's `setval` waits for no table.
  Comparing only the definitions is unsound: with that alone, the test validated a constraint that had been dropped, violated and added again.
  A rename of an index cannot move, since it must conflict with a new view that names the index. Privileges are not merged, since the block may drop their role.
- **Open:** The commit still gets 40001 after a `COMMENT`, a `GRANT` or another validation. It does after `ANALYZE` or `setval` if the block has changed the table in another way or called `setval` on it,
  or if they commit between its last snapshot and its own commit. A standalone statement is then retried: beside `setval` in a loop without a pause, one `CREATE MATERIALIZED VIEW` of 0.6 s took 3.3 s.
- **Test:** `TestChangeKeepsConcurrentStatisticsAndSetval`, `TestValidatingBlockKeepsSetvalDuringLockWait` and `TestValidationFailsAfterOtherConcurrentChanges` in `ddl`.
  `comment_fails_commit_of_locked_validation.py` in testing/knownbugs is an expected failure.
- **Cost:** One more snapshot at the commit of such a change.
