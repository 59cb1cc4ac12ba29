# A table that was dropped soon after a large write stayed on disk

- **Found by** an independent tester of storage (a model).
- **Symptom.** After `DROP TABLE` and two successful erasures, segment files still held the table's rows.
- **Cause.** The stores deleted the index while committed intents remained in it. Those then became versions that nothing deleted.
- **Fix.** The leader resolves the intents in the spans before it logs the deletion. No log command changed. Rows that had leaked before stay.
- **Test.** `TestDeletionOfAnIndexIncludesItsCommittedIntents` in `store`.
- **Cost.** One more log entry for each deletion, and the space returns only after the resolution.
- **Failed attempt.** The first version skipped the resolution while `IsLeader` was false, but a leader accepts proposals before that. The test failed once, under
  the race detector on a busy machine, and not in 150 repeats. The cause was found by reading, and no test holds a leader in that state.
