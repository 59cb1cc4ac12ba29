# The source's sequences are not restored with the fence

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** One `DROP SCHEMA` of both schemas of the cutover, or `DROP OWNED BY` its role, left negative or exhausted sequences for good. An increment that was changed after the cutover was reverted.
- **Cause:** Those statements dropped the restoring trigger before it could fire. It restored the recorded increment in any case.
- **Fix:** A second trigger restores the sequences before a superuser's `DROP SCHEMA` whose text names their schema. The bootstrap superuser, whom `DROP OWNED` refuses, owns them.
  An increment other than that of the fence stays.
- **Test:** `TestSequencesAreRestoredWithDropOfBothSchemas`, `TestSequencesAreRestoredWithDropOfMigrationRole` and `TestFenceOfSequencesOutlastsRollbackAndRestart`.
- **Cost:** A `DO` block that computes the name of the sequences' schema, and drops it first, still restores nothing.
