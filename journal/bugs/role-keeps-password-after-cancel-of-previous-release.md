# A role keeps its password after a cancel of release 0.4

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Release 0.4 started and canceled a migration. After a new password in the source and a migration with the current release, the former password still logged in.
- **Cause:** That `cancel` leaves the roles and [records none](role-keeps-password-of-canceled-migration.md), so `start` takes them for Ordex's own.
- **Fix, in part:** An existing role that can log in is `unsupported` if the source has [another SCRAM verifier](start-refuses-role-with-password-of-source.md) for it, so `start` refuses by default.
- **Open:** With `--skip-unsupported` it keeps its password, as the finding says.
- **Rejected:** Copying the source's password, which would give its holder a role of Ordex's own, and lock out that role's clients. Both verifiers have the same form, and a gap
  in the OIDs before a role also follows any dropped table.
- **Test:** `TestExistingRoleWithOwnPasswordIsUnsupported`, seen to fail without the fix, and for the rest `role_keeps_password_after_cancel_of_previous_release.py` in testing/knownbugs, an expected failure.
- **Cost:** A login role that was created in Ordex with a plain password needs the source's verifier, or `--skip-unsupported`.
