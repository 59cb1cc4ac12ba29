# A failed restore of a dump kept its publications

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Every later attempt failed with 42710.
- **Cause:** The cleanup had no case for `CREATE PUBLICATION`.
- **Fix:** It has one.
- **Test:** `TestInterruptedRefreshFailsRestore`.
- **Cost:** None.
