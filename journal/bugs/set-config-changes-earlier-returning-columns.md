# set_config changed earlier columns of RETURNING

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** In `RETURNING created_at::date, set_config('timezone', ...)` the first column had the new zone. So it had with GROUP BY.
- **Cause:** Only the select list of a query without group keys was computed in order.
- **Fix:** RETURNING is too, after the row's new values. With GROUP BY, only the keys are left out.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
