# RETURNING gave an absent row as an object

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `to_jsonb(old)` of an inserted row was an object of nulls instead of NULL.
- **Cause:** Only an outer join made a whole row optional.
- **Fix:** `old` and `new` are NULL where their primary key is.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** None that was measured.
