# set_config of the time zone missed its own statement

- **Found by:** The author of the earlier fix of `set_config` (a model).
- **Symptom:** Later columns of the same statement were converted in the previous zone.
- **Cause:** The statement copied the zone when it started.
- **Fix:** `set_config` updates that copy, and each attempt of a statement starts with a new one.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
