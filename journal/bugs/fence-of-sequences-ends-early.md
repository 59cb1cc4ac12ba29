# The source gives values of Ordex again after a rollback or a truncation

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After a `DROP SCHEMA` of the fence that was rolled back, or a `TRUNCATE ... RESTART IDENTITY`, `nextval` gave the same value in both databases.
- **Cause:** The [restoring trigger](source-accepts-nextval-after-cutover.md) called `setval`, which no rollback undoes, before the sequence had a new file. The fence kept the `START` value.
- **Fix:** The trigger first alters the sequence. The fence also moves `START`.
- **Test:** `TestFenceOfSequencesOutlastsRollbackAndRestart`.
- **Cost:** One more statement for each sequence. An explicit `setval`, `RESTART WITH` or `INCREMENT` in the source still ends the fence of that sequence.
