# A subquery of RETURNING runs for a skipped row

- **Found by:** The developer of the upsert fixes (a model).
- **Symptom:** A subquery that reads a table can fail for a row that an earlier row of the statement displaces.
- **Cause:** [The guard](returning-runs-for-row-skipped-within-statement.md) knew only the keys that were written, and a subquery
  runs for a window of rows ahead of the writes.
- **Fix:** The guard reserves all arbiter keys of a row, or none if one is reserved or written. Its result is also the row's
  action, so no order of the later steps can insert a row without its RETURNING values.
- **Test:** `sql/mutation/testdata/on_conflict.sql`: "A subquery of RETURNING does not run for a row that an earlier row displaces".
- **Cost:** One more encoding of each arbiter key, only if RETURNING can fail or has a side effect. Not timed.
