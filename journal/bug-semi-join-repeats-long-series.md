# A semi-join repeats a long series for each row

- **Found by:** An auditor of the regression tests (a model).
- **Symptom:** `total IN (SELECT generate_series(1, 400000))` over 200,000 rows without a match runs into its timeout of 15 s, as in d01c3c0.
- **Cause:** The first plan, not a fallback, generates the series again for each row. Why the planner prefers it to a hash join was not examined.
- **Open:** No fix was tried. `statement_timeout` ends the query.
- **Cost:** None, since nothing changed.
