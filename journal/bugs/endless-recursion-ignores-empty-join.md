# An empty join did not end an endless recursion

- **Found by:** An independent tester of recent planner and catalog fixes (a model).
- **Symptom:** A recursion that only `LIMIT` ends, joined to a missing key or an empty table, ran until 57014 or 53200. A regression from `bug-hashed-recursion-ignores-limit.md`.
- **Cause:** The recursion starts the join order, so nothing noticed that the other side was empty.
- **Fix:** An existence test of the other inner relations, with their own conditions, precedes the recursion. So does an uncorrelated `EXISTS` of the query.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** Such a query reads the other relations up to their first row once more. Not timed.
- **See also:** `bug-endless-recursion-ignores-empty-function.md` and `bug-endless-recursion-guard-reads-cross-product.md`.
