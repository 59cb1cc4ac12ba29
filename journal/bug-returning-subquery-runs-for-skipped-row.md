# A subquery of RETURNING runs for a skipped row

- **Found by:** The developer of the upsert fixes (a model).
- **Symptom:** A subquery that reads a table can fail for a row that an earlier row of the statement displaces.
- **Open:** It is the rest of [that bug](bug-returning-runs-for-row-skipped-within-statement.md). No fix was tried.
- **Test:** `returning_subquery_runs_for_skipped_row.py` in testing/knownbugs, an expected failure.
