# A recovery deleted rows from before the loss

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** Meta lost a `DROP COLUMN` of a `NOT NULL` column, or an enum's new label. `admin recover` printed and deleted every old row that had
  been updated since.
- **Cause:** `conformRows` deleted each row that the surviving definition could not hold.
- **Fix:** The definition yields: `NOT NULL` is dropped, and the statement that restores it is printed. A lost label is printed and set to NULL. Only
  a row whose primary key has an impossible value is deleted, and only a lost transaction can have written that key.
- **Test:** `TestRecoveryKeepsRowsThatFollowLostSchemaChanges`. `TestRecoverContinuesFromALaggingMetaMember` expected the deletions, and expects the
  rows.
- **Cost:** None.
