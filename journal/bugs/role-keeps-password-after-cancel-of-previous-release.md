# A role keeps its password after a cancel of release 0.4

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Release 0.4 started and canceled a migration. After a new password in the source and a migration with the current release, the former password still logged in.
- **Cause:** That `cancel` leaves the roles and [records none](role-keeps-password-of-canceled-migration.md), so `start` takes them for Ordex's own.
- **Fix, in part:** An existing role that can log in is `unsupported` if the source has [another SCRAM verifier](start-refuses-role-with-password-of-source.md) for it, so `start` refuses by default.
- **Open:** With `--skip-unsupported` it keeps its password, as the finding says.
- **Rejected:** Copying the source's password, which would give its holder a role of Ordex's own, and lock out that role's clients. Both verifiers have the same form, and a gap
  in the OIDs before a role also follows any dropped table.
- **No fix is possible** without taking the password of a role of Ordex's own, which the manual of 0.4 promises to keep. Two histories were run: `start` and `cancel` of 0.4, and a user who
  created a schema and four tables around `CREATE ROLE app LOGIN PASSWORD`, and a second schema, and dropped them again. The role's OID, the next OID and the dump were equal, apart from the verifier's
  salt and keys. The source keeps no former verifier to compare with. The first history needs the password replaced or removed, and the second needs it kept, so only the user can choose.
- **Test:** `TestExistingRoleWithOwnPasswordIsUnsupported`, seen to fail without the fix, and for the rest `role_keeps_password_after_cancel_of_previous_release.py` in testing/knownbugs, an expected failure.
- **Cost:** A login role that was created in Ordex with a plain password needs the source's verifier, or `--skip-unsupported`.
