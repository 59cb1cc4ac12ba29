# An endless recursion ignored an empty function

- **Found by:** The developer of the fix for empty joins (a model).
- **Symptom:** Joined to `generate_series(1, 0)`, a recursion that only LIMIT ends gave 53200. So did a catalog or a finite recursion without a match.
- **Cause:** The existence test before the recursion is a copy of the other relations, and a generator could not be copied.
- **Fix:** The copy runs the generator on a row of its own, and translates the slots. A lateral function stays out of the test, since it could fail for a row that the recursion does not select.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** Such a query starts the function once more. Not timed.
