# A correlated WITH query returned the result of another row

- **Found by:** An independent tester of queries (a model).
- **Symptom:** The row with '30 days' got the dates of the row with '1 month'.
- **Cause:** Results were cached under the equality encoding of the outer values.
- **Fix:** The key is their packed form, as for memoized subqueries.
- **Test:** `rewrites.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** None that was measured.
