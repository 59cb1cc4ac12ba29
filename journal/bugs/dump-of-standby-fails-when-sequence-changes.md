# A dump of a standby failed when the primary replaced a sequence

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** After a `TRUNCATE ... RESTART IDENTITY` or a `DROP TABLE` in the primary, a running dump of the standby ended with 40001.
- **Cause:** A read of a sequence that is no longer in use requires its counter to be marked as retired, since a deleted counter reads as unused. A standby marks none.
- **Fix:** A standby deletes none either, so a transaction that began on it skips the check, also after the promotion.
- **Test:** `TestSnapshotOfAStandbyReadsASequenceThatWasDroppedSince`, which fails without the fix.
- **Cost:** None. Before `admin upgrade`, the check resumes at the promotion, since meta of 0.4 deletes a counter at once.
