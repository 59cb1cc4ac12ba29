# A hashed left join of two tables skipped the sort

- **Found by:** An independent tester of queries (a model).
- **Symptom:** Rows were out of order, and GROUP BY and DISTINCT gave a key several times.
- **Cause:** The join counted as one row for each input if its first table was unique.
- **Fix:** All relations of the hashed side must be determined.
- **Test:** `rewrites.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** The sort that was missing.
- **Rejected:** With an index on the second table's join column the plan is not chosen, so the random tables have none there.
