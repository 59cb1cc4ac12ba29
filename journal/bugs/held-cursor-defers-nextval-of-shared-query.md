# A held cursor deferred the nextval of a shared WITH query

- **Found by:** The developer (a model) of [another fix](skip-locked-takes-advisory-locks-of-spare-rows.md), from reading.
- **Symptom:** A cursor `WITH HOLD` called `nextval` at its first `FETCH`, after its transaction, if the call was in a WITH query with two uses.
- **Cause:** The search for side effects did not enter shared queries.
- **Fix:** It enters each once.
- **Test:** `held_cursor_settings.sql` in `sql/session`.
- **Cost:** The rows of such a cursor must fit half of the memory budget, like those of any other with side effects.
