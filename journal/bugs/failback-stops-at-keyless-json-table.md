# The way back stopped at a table with json and no key

- **Found by:** An independent tester of migration (a model).
- **Symptom:** The first update or deletion stopped the subscription.
- **Cause:** PostgreSQL finds such a row by the equality of all columns, which `json`, `xml` and `point` lack.
- **Fix:** For the life of the subscription, such a type gets an operator class that compares its text.
- **Rejected:** Refusing `--failback`: it works for such a table that only gets inserts.
- **Test:** `TestFailbackFollowsSchemaChangesAndUnusualTables`.
- **Cost:** One more schema in the source.
