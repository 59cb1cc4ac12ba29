# A window argument from a subquery fails for an unread row

- **Found by:** The developer of the window fix (a model).
- **Symptom:** `first_value(c)` can fail on a row whose value it does not return, if a subquery computes `c`.
- **Open:** [Errors are deferred](bug-window-argument-is-evaluated-for-unread-rows.md) only within the argument itself. No fix was tried.
- **Test:** `window_argument_from_subquery_fails_for_unread_row.py` in testing/knownbugs, an expected failure.
