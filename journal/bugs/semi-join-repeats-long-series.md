# A semi-join repeats a long series for each row

- **Found by:** An auditor of the regression tests (a model).
- **Symptom:** `total IN (SELECT generate_series(1, 400000))` over 200,000 rows without a match runs into its timeout of 15 s, as in d01c3c0.
- **Cause:** The planner hashes a series of 40,000 values, but searches one of 400,000 for each row and expects an early match. A row without one takes the whole series.
- **Fix:** A series of integers that is compared for equality with a value of an enclosing query computes whether it has that value.
- **Test:** `TestSubqueryFindsValueInSeriesWithoutSearch` in `sql/session`, and `planner.sql` in `testing/differential`.
- **Cost:** One more evaluation of the outer value for each row.
- **Remains:** An expression over a long series is still searched, and the fix does not cover other types. Hashing them all was not tried, since a table beyond the budget
  would give 53200 for queries that match early today. `semi_join_repeats_long_series.py` in testing/knownbugs shows the rest.
