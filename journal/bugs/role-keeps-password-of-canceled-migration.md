# A role keeps the password of a canceled migration

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A migrated role owned a schema in Ordex. After `cancel`, a new password in the source and a second migration, the former password still logged
  in.
- **Cause:** `start` leaves an existing role as it is, since it may be Ordex's own.
- **Open:** `cancel` drops the roles that `start` created, which fails for one with dependent objects.
- **Left to try:** Let `cancel` remove the password and `LOGIN` of a role that it keeps, and `start` set them again.
- **Test:** `role_keeps_password_of_canceled_migration.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
