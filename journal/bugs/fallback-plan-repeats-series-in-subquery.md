# A fallback plan repeated a series inside a subquery

- **Found by:** An auditor of the regression tests (a model). It is the rest of [that bug](fallback-plan-repeats-series-for-each-row.md).
- **Symptom:** A join with a `MATERIALIZED` query over `generate_series(1, 300000)` ran into its timeout of 30 s.
- **Cause:** A long list disqualified a fallback only if it was joined directly.
- **Fix:** An inner or left join with a subquery without `LIMIT` counts as a long list if one drives that subquery.
- **Test:** `TestFallbackDoesNotRepeatALongSeries`.
- **Cost:** Without a fallback, such a query can end with 53200.
- **Not changed:** A semi-join, which can stop at its first match, may still [repeat a series](semi-join-repeats-long-series.md).
