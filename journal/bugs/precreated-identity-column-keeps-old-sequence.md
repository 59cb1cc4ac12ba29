# The cutover did not set the identity of a table that was created first

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `check` called the identity unsupported, and inserts after the cutover got 23505.
- **Cause:** Error 55000 of `ADD GENERATED` did not count as an existing object.
- **Fix:** Each sequence is paired with that of its column in Ordex, whatever its name.
- **Test:** `TestExistingTablesGetSequenceValues`.
- **Cost:** None.
