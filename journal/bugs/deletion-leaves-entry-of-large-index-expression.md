# Deleting a row left the entry of an index expression that needs much memory

- **Found by:** A developer (a model), by reading, before a release had the bug.
- **Symptom:** d01c3c0 indexes `length(numbers::text)` of 600 numerics with 131,000 digits. Deleting such a row left its entry, and updating it failed.
- **Cause:** The new limit of 128 MiB failed the expression, and a failure for an old row means that it has no entry.
- **Fix:** The limit does not apply to rows that a public index already has: in a deletion, an update that keeps the inputs, and `admin check`.
- **Test:** `TestIndexEntriesThatNeedMuchMemoryFollowTheirRows`.
- **Cost:** These rows take as much memory as on d01c3c0. Inserting one, also from a dump, fails with 54000.
