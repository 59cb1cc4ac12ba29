# A window argument from a subquery failed for an unread row

- **Found by:** The developer of the window fix (a model).
- **Symptom:** `first_value(c)` failed on a row whose value it does not return, if a subquery in FROM or a scalar subquery computed `c`.
- **Cause:** [Errors were deferred](bug-window-argument-is-evaluated-for-unread-rows.md) only within the argument itself.
- **Fix:** The subquery gets two more columns, the value and its error, and the argument raises that error where it reads the value.
- **Test:** `window.sql` in `testing/differential`.
- **Cost:** Such a column is evaluated twice for the argument, and once more if the query also reads it elsewhere. Not timed.
- **Remains:** A volatile argument cannot be evaluated twice. A subquery in FROM that is not deterministic, such as one over a LIMIT, gets no more columns, since a later
  use of the same WITH query replaces it by a shared scan. `window_argument_from_subquery_fails_for_unread_row.py` in testing/knownbugs is the expected failure.
