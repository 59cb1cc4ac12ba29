# A role keeps its password after a cancel of release 0.4

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Release 0.4 started and canceled a migration. After a new password in the source and a migration with the current release, the former password still logged in.
- **Cause:** That `cancel` leaves the roles and [records none](role-keeps-password-of-canceled-migration.md), so `start` takes them for Ordex's own.
- **Open:** No fix was attempted.
- **Left to try:** Reporting an existing role whose password differs from the source's as `unsupported`.
- **Test:** `role_keeps_password_after_cancel_of_previous_release.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
