# A table that was dropped soon after a large write stayed on disk

- **Found by** an independent tester of storage (a model).
- **Symptom.** After `DROP TABLE` and two successful erasures, segment files still held the table's rows.
- **Cause.** The stores deleted the index while committed intents remained in it. Those then became versions that nothing deleted.
- **Fix.** The leader resolves the intents in the spans before it logs the deletion. No log command changed. Rows that had leaked before stay.
- **Test.** `TestDeletionOfAnIndexIncludesItsCommittedIntents` in `store`.
- **Cost.** One more log entry for each deletion, and the space returns only after the resolution.
