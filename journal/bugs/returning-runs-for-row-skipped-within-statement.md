# RETURNING ran for a row that an earlier row displaced

- **Found by:** A developer who listed what earlier fixes had left (a model).
- **Symptom:** `INSERT ... VALUES (1, 5), (1, 0) ON CONFLICT DO NOTHING RETURNING 10 / size` gave 22012. So did a row that a
  concurrent insert displaced.
- **Cause:** The plan guarded RETURNING only by the rows of the snapshot.
- **Fix:** The guard also asks whether the statement has written the key. After an error the statement locks the keys of the rows
  that are still in the plan, and restarts if one has changed.
- **Test:** `sql/mutation/testdata/on_conflict.sql`, and `sql/transaction/testdata/locks.txt`.
- **Cost:** Two more encodings of each arbiter key, only if RETURNING can fail or has a side effect. Not timed.
- **Later:** [Subqueries that read a table](returning-subquery-runs-for-skipped-row.md) needed another fix.
