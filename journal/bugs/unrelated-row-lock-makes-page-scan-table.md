# A lock of an unrelated row made a page scan its table

- **Found by:** An independent tester of the fixes to row locks (a model).
- **Symptom:** With `FOR SHARE` in a scalar subquery, a page with a selective IN read 799,988 keys instead of 247. No release had the bug.
- **Cause:** To lock only the rows that are read, the planner gave up a rewrite if any subquery locked rows.
- **Fix:** It does so only if the locking subquery is correlated, or joined by a condition.
- **Test:** `TestLockOfUnrelatedRowKeepsThePlanOfAPage` in `sql/session`.
- **Cost:** A page that joins a locking subquery still loses that rewrite.
