# Column lists that differ for a moment stop a slot

- **Found by:** An independent tester of clients and connectors (a model).
- **Symptom:** A transaction wrote a table and then widened the column list of one of its two publications. The next statement widened the other. Every read of the slot then gave 0A000. PostgreSQL continues.
- **Cause:** The decoder looked up the table of each index entry in the commit's new catalog, and that lookup refused different lists.
- **Fix:** The error waits until a row change or a truncation is sent with that definition.
- **Test:** `TestDifferentColumnListsFailOnlyAChangeInThatState`.
- **Cost:** None.
