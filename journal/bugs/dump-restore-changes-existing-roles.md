# The restore of a dump changed existing roles and schemas

- **Found by:** an independent tester of backups (a model).
- **Symptom:** An existing role got the dump's memberships and settings, even if the restore failed.
- **Cause:** Only `CREATE ROLE` was skipped.
- **Fix:** Statements that change an existing role or schema are skipped, with a warning unless they already hold. The others run in the last transaction. A failure also drops the new roles and schemas, which a repetition would otherwise take for existing ones.
- **Test:** `TestRestoreLeavesExistingRolesAndSchemas`.
- **Cost:** In a cluster that is not empty, the dump's privileges on `public` and the defaults of `ordex` must be set by hand, as after the restore of a backup.
