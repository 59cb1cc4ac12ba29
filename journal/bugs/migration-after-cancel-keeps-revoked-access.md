# A migration after a cancel kept revoked access

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** Between `cancel` and the next `start`, the source replaced a password and revoked a membership. Ordex had both after the cutover, without a finding.
- **Cause:** `cancel` kept the roles, and `start` leaves an existing role as it is.
- **Fix:** `cancel` drops the roles and the default privileges that `start` created. For a role that stays, the next `check` reports its extra memberships and its password.
- **Rejected:** Overwriting existing roles at the start would change the password of another application's role.
- **Test:** `TestMigrationAfterCancelHasCurrentAccess`.
- **Cost:** A role stays if other objects depend on it, if its password could not be copied, or if release 0.4 created it.
