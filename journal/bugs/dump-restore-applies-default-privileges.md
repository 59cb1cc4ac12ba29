# The restore of a dump applied the default privileges of the target

- **Found by:** a developer (a model), by reading.
- **Symptom:** A role could read a restored table that it could not read when it was dumped.
- **Cause:** `CREATE TABLE`, `VIEW` and `SEQUENCE` applied the default privileges of the restoring role. The restore of a backup does not.
- **Fix:** They do not apply under `ordex.dump_mode`.
- **Test:** `TestRestoreIgnoresDefaultPrivilegesOfTarget`.
- **Cost:** Grants that are expected from default privileges must be given after the restore.
- **Later:** This caused a regression, and was partly replaced: see [bug-dump-mode-outlasts-psql-load.md](dump-mode-outlasts-psql-load.md).
