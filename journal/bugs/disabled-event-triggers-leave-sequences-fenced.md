# With `event_triggers = off`, the source's sequences stayed fenced

- **Found by:** The developer of [another fix](defaults-of-source-break-migration.md) suspected it, and an independent tester of fixes (a model) confirmed it.
- **Symptom:** After the `DROP SCHEMA` that `cutover` had printed, or `cancel` after a killed `failback`, the source accepted writes, and a `serial` column got -2147483635.
- **Cause:** An event trigger restores the sequences, and that setting of PostgreSQL 17 disables even one that is `ENABLE ALWAYS`.
- **Fix:** The statement, which `cancel` runs too, begins with `SET event_triggers = on` if the server, a database or a role has a default for that setting.
- **Test:** `TestSequencesAreRestoredWithoutEventTriggers` in `tools/migrate`.
- **Cost:** The source's own event triggers fire for that statement too.
