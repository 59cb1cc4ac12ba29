# An upgrade broke prepared statements

- **Found by** an independent reviewer of fixes (a model).
- **How it showed:** After `admin upgrade`, a prepared statement with `ARRAY(query)`, or `JSON_OBJECT` of a `jsonb` value, failed with 0A000.
- **Cause:** The new plan had another column name or type.
- **Fix:** A statement that was prepared at version 2, and whose columns change, is planned with the former names and types.
- **Test:** `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes`.
- **Cost:** Such a statement does not share its plan with other sessions. Not timed.
