# Cluster version 4 refused transactions that 0.4 published rightly

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Before `admin upgrade`, an insert and an omitted update of its row got 0A000, even if the update changed nothing, or a published deletion or `TRUNCATE` followed.
- **Cause:** [The check of net effects](slot-misses-writes-before-upgrade.md) refused at the first omitted operation on a changed row.
- **Fix:** It ignores an update that changes nothing, and decides at the end of the transaction.
- **Kept:** The refusal of a write that is followed by the `DROP` or `RENAME` of one of its publications. A consumer names its publications only when it connects, so the commit cannot know
  that none would miss the write.
- **Test:** `TestIncompleteNetEffectIsRefusedAtVersion4`, whose last three cases fail without the fix.
- **Cost:** A second set of key hashes at the commit, within the same limit.
