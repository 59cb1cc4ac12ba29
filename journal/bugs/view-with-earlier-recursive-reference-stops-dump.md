# A view with a recursive reference of release 0.4 stopped dumps and restores

- **Found by:** An independent reviewer of the SQL fixes (a model).
- **Symptom:** After the upgrade, `ordex dump` failed for a database with a view whose recursive reference is inside an outer join. A dump
  with such a materialized view did not restore.
- **Cause:** The new 42P19 for such references also applied to the dump's check of each view, and to the query of a dumped materialized
  view, which both run as ordinary statements.
- **Fix:** The check tolerates that error, and the planner omits it for a materialized view in a dump.
- **Test:** `TestViewsWithRefusedRecursiveReferenceSurviveDump`.
- **Cost:** None.
