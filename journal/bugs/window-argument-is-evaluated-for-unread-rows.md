# A window function failed on a row that it did not return

- **Found by:** An independent tester of queries (a model).
- **Symptom:** `first_value(10 / size)` gave 22012 for a later row.
- **Cause:** All arguments are evaluated when the partition is packed.
- **Fix:** The value and default of `lag`, `lead`, `first_value`, `last_value` and `nth_value` keep a data exception in a further field, which is raised if the value is returned.
- **Test:** `window.sql` in `testing/differential`.
- **Cost:** An argument that can fail is evaluated twice. Not timed.
- **Remains:** See `bug-window-argument-from-subquery-fails-for-unread-row.md`.
