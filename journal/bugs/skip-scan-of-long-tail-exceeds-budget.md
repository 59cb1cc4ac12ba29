# A skip scan over a long tail of values exceeds the budget

- **Found by:** An independent tester of clients, and a reviewer of the fix for merged scans (models).
- **Symptom:** With 40,000 small tenants of 64 characters beside three large ones, `WHERE created_at = 5` got 53200 at the default budget.
  At 8 MB, so did `max(created_at)` and a page.
- **Cause:** The sample estimates under 2,000 values. The array of all values, and the spans of one lookup, must fit the budget. Batches of a merged scan only raised that bound.
- **Fix:** A statement with a skip scan has a second plan without one, which runs if the first is short of memory before it has given a row or called a volatile function.
  That alone missed a later branch of `UNION ALL`, so the scan itself gives up once a lookup of its values would take three quarters of the budget.
  A fixed limit on the values was rejected: it would scan a whole table where the budget has room for them.
- **Remainder:** A subquery that started after a row or a volatile call still failed. Its values are now a shared query, which the statement reads first, unless a competing plan needs none.
  A fallback for each subquery was rejected: the enclosing plan can rely on the subquery's order.
- **Test:** `TestSkipScanThatExceedsTheBudgetFallsBack` in `sql/session`, whose subqueries got 53200 without the fix.
- **Cost:** Such a statement is planned twice, and `EXPLAIN` shows both plans (not timed). From about 30,000 short values on at the default budget,
  it runs the plan without the skip scan, even if it would only have listed or merged them. The values of a subquery are listed even if it never runs, and are held twice.
