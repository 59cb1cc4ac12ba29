# A subquery ran although it was not reached

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `setval` or an advisory lock took effect for a branch that was not taken, or for no row.
- **Cause:** An uncorrelated subquery ran first unless it could fail, and a volatile test gave no guard.
- **Fix:** A volatile subquery runs for the first row that needs it. A volatile test gets a slot, which the guard reads. AND and
  OR guard volatile subqueries, and scalar ones with an expression that can fail. EXISTS drops its select list.
- **Test:** `keys.sql` in `testing/differential`, and `rewrites.sql`.
- **Cost:** Not timed.
- **Rejected:** Guarding every subquery under OR would keep an EXISTS from choosing an index.
- **As in PostgreSQL:** The conjuncts of WHERE have no defined order.
