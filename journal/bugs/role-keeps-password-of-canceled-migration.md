# A role keeps the password of a canceled migration

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A migrated role owned a schema in Ordex. After `cancel`, a new password in the source and a second migration, the former password still logged
  in.
- **Cause:** `start` leaves an existing role as it is, since it may be Ordex's own.
- **Fix:** `cancel` records the roles that it keeps in `ordex_migration.kept_roles`. The next `start` removes their login, `SUPERUSER` and password, and copies
  those of the source. Release 0.4 recorded no roles, so `cancel` finds them by their OIDs, which lie between the state and the first table.
- **Rejected:** Removing the login at `cancel` would lock out a role that is in use in Ordex. After a `cancel` of release 0.4, nothing tells a copied role from
  Ordex's own, so [it keeps its password](role-keeps-password-after-cancel-of-previous-release.md).
- **Test:** `TestKeptRoleLosesPasswordOfCanceledMigration`.
- **Cost:** The schema `ordex_migration` outlasts a `cancel` that keeps a role.
