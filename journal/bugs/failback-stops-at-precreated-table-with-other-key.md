# The way back stopped at a table with another primary key

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A table that was created in Ordex first did not send all columns of the source's key.
- **Cause:** The two keys were assumed to be equal.
- **Fix:** Such a table gets `REPLICA IDENTITY FULL`. One with a column of its own is refused.
- **Test:** `TestFailbackFollowsSchemaChangesAndUnusualTables`.
- **Cost:** None.
