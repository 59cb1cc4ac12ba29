# A window before OR refused a guarded subquery

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 0A000 for `lag(x) OVER () IS NULL OR x > coalesce((SELECT ...), 0)`.
- **Cause:** The guard of COALESCE included that of OR, which read the window.
- **Fix:** The guard of AND and OR ends before the first term that reads a window.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
