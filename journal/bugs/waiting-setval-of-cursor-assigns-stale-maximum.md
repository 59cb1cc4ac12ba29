# A waiting setval of a cursor assigned an outdated maximum

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `FETCH` of `setval(sequence, (SELECT max(id) ...))` waited for a migration that inserted rows, and the sequence then repeated their IDs.
- **Cause:** [The check](waiting-setval-assigns-stale-maximum.md) asked whether the running statement reads a table, which only `DECLARE` had recorded.
- **Fix:** A portal keeps that record, and restores it whenever its query resumes.
- **Test:** `TestSetvalOfCursorFailsBesideMigration`.
- **Cost:** Such a `FETCH` gives 40001, since a cursor cannot run again.
