# A failback omitted the rows of an unlogged table

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `verify` and `failback` succeeded, although the table had rows only in Ordex.
- **Cause:** A table whose rows were not copied was neither published nor compared.
- **Fix:** It is published if it is empty in the source. Otherwise `cutover` names it. It is compared once it has rows in Ordex.
- **Test:** `TestFailbackFollowsSchemaChangesAndUnusualTables`.
- **Cost:** None.
