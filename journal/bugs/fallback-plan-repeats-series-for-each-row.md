# The fallback plan repeated a series for each row

- **Found by:** An independent tester of queries (a model).
- **Symptom:** A join with `generate_series(1, 300000)` did not end.
- **Cause:** Only a repeated scan of a table disqualified a fallback.
- **Fix:** So does a function, VALUES or a shared query of over 10,000 estimated rows.
- **Test:** `TestFallbackDoesNotRepeatALongSeries`.
- **Cost:** Without a fallback, such a query can end with 53200.
