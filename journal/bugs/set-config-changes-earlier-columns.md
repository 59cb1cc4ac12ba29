# set_config changed earlier columns

- **Found by:** An independent tester of recent planner and sequence fixes (a model).
- **Symptom:** In `SELECT created_at::date, set_config('timezone', ...)` the first column had the new zone.
- **Cause:** Volatile columns were computed before the others, which showed once `set_config` changed the zone of its own statement.
- **Fix:** The columns up to the last `set_config` are computed in the order of the select list.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
