# A function that read a key of grouping sets was refused

- **Found by:** The developer (a model) of [an earlier fix](subquery-of-grouping-set-key-is-refused.md).
- **Symptom:** 0A000 if a set-returning function, a recursive query or a shared WITH query in a subquery read a key of ROLLUP.
- **Cause:** The subquery must read the copy of the key that is NULL outside its set, but the renaming of slots did not reach generators and shared queries.
- **Fix:** `RenameInputs` wraps such a generator, and copies such a shared query once for all its scans.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** None for queries that worked.
