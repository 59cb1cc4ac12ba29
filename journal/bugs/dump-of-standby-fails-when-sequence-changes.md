# A dump of a standby failed when the primary replaced a sequence

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** After a `TRUNCATE ... RESTART IDENTITY` or a `DROP TABLE` in the primary, a running dump of the standby ended with 40001.
- **Cause:** A read of a sequence that is no longer in use requires its counter to be marked as retired, since a deleted counter reads as unused. A standby marks none.
- **Fix:** A standby deletes none either, so it skips the check.
- **Test:** `TestSnapshotOfAStandbyReadsASequenceThatWasDroppedSince`, which fails without the fix.
- **Cost:** None. A dump that spans both such a change and the promotion still gets 40001.
