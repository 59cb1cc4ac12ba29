# A volatile subquery ran once for several joined rows

- **Found by:** An independent tester of clients (a model).
- **Symptom:** 200 orders shared one `gen_random_uuid()`.
- **Cause:** A correlated subquery ran before a join that multiplies rows.
- **Fix:** A volatile one outside the conditions depends on all joins.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** It runs for each row. Not timed.
