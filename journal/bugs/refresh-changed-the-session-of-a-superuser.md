# `REFRESH` changed the settings of the superuser who ran it

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** The owner of a materialized view put `set_config('search_path', ...)` in an argument of `generate_series`, and so received the next `INSERT` of the superuser who refreshed it. A held cursor ran a `nextval` in `FROM` after its commit.
- **Cause:** The guards walk the plan with `plan.ListExpressions`, which returned nothing for a step that it did not list: functions in `FROM` and in the select list, volatile arguments of window functions, and the keys of lookups. The same list decides whether `SKIP LOCKED` may evaluate spare rows.
- **Fix:** Generators and span builders list their expressions, in place of their slots, so the executor cannot run one that omits an input. An unknown step is an error. `REFRESH` refuses a stored view with such a call. The first fix also refused its definition in a dump, and so the whole restore. A restore creates it unpopulated, with a warning.
- **Test:** `testRefusals` of package `ddl`, `held_cursor_settings.sql` and `TestViewWithSideEffectIsRestoredUnpopulated`.
- **Cost:** None.
