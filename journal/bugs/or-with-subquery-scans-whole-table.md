# OR with a subquery scanned the whole table

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** `customer_id = 11 OR id > (SELECT max(id) - 10 FROM orders)` used no index.
- **Cause:** The guard of OR made the subquery correlated.
- **Fix:** AND and OR guard an uncorrelated scalar subquery only if it is volatile or follows `set_config`. The first test of CASE or COALESCE adds no guard.
- **Test:** `TestUncorrelatedSubqueryAfterOrBoundsAnIndexScan`.
- **Cost:** Such a subquery can fail although the first term decides every row.
