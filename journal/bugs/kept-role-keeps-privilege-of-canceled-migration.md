# A role keeps a privilege of a canceled migration

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A role that `cancel` kept could create schemas after the next migration, although the source had revoked that.
- **Cause:** [Only its login, `SUPERUSER` and password were reset](role-keeps-password-of-canceled-migration.md).
- **Fix:** `start` also resets its settings and its `CREATE` on the database.
- **Test:** `TestKeptRoleLosesPrivilegesAndSettingsOfCanceledMigration`.
- **Cost:** None.
