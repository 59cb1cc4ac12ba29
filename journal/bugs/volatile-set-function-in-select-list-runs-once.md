# A volatile set-returning function ran once for all rows

- **Found by:** An independent tester of queries (a model).
- **Symptom:** `unnest(ARRAY[gen_random_uuid()])` gave every row one UUID.
- **Cause:** The call was an uncorrelated FROM item, which was materialized.
- **Fix:** If the call or its query is volatile, or a call above a join can fail, the joins move into a subquery that the call
  depends on.
- **Test:** `rewrites.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** Not timed.
