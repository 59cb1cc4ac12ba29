# A migration skipped all changes once its publication was dropped

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `start` printed no lag, and `cutover` succeeded without the rows.
- **Cause:** PostgreSQL 18 only warns of a missing publication, and every version skips what an altered one omits. Nothing looked at it.
- **Fix:** The state records the row versions of the publication. Each check of the schema compares them, which also finds a change that was undone.
- **Test:** `TestChangeOfPublicationStopsMigration`.
- **Cost:** None.
