# A failback used the sequences of the start

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A sequence created after the cutover issued its values again in the source. A dropped one failed every failback with 42P01.
- **Cause:** The list was that of `start`.
- **Fix:** The sequences come from the current catalogs of both databases.
- **Test:** `TestFailbackFollowsSchemaChangesAndUnusualTables`.
- **Cost:** None.
