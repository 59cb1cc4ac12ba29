# A window argument from a subquery failed for an unread row

- **Found by:** The developer of the window fix (a model).
- **Symptom:** `first_value(c)` failed on a row whose value it does not return, if a subquery in FROM or a scalar subquery computed `c`.
- **Cause:** [Errors were deferred](window-argument-is-evaluated-for-unread-rows.md) only within the argument itself.
- **Fix:** The subquery gets two more columns, the value and its error, and the argument raises that error where it reads the value.
- **Test:** `window.sql` in `testing/differential`.
- **Cost:** Such a column is evaluated twice for the argument, and once more if the query also reads it elsewhere. Not timed.
- **Second fix:** A volatile argument cannot be evaluated twice, so the partition holds its inputs, and the call evaluates it at each read, as PostgreSQL does.
  A subquery over a LIMIT now gets the two columns too. If a later use of the same WITH query replaces it by a shared scan, they are defined again over that scan.
  The inputs of a volatile argument count against the budget in place of its value.
