# `migrate start` refuses a role that has the source's password

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** Release 0.4 started and canceled a migration, as its manual advises after a schema change. With unchanged passwords, the current `start` then refused each login role.
  So it did for a second database of the same server, and for a role without a password. The remedy's `ALTER ROLE ... PASSWORD` did not remove the finding.
- **Cause:** [The refusal](role-keeps-password-after-cancel-of-previous-release.md) assumed that Ordex shows no verifier. A superuser's dump has them, also in 0.4.
- **Fix:** The role is `unsupported` only if it has a verifier in Ordex that differs from the source's. Otherwise it gets a note. A role whose password is unreadable or MD5 in the source was never refused.
- **Rejected:** Accepting a role that got the same plain password in both. Its salts differ, so it looks like one with a former password. The manual of 0.4 does not describe that.
- **Test:** `TestExistingRoleWithoutOtherPasswordIsAccepted`, seen to fail without the fix.
- **Cost:** `check` lists Ordex's definitions once for each such role, and so fails at a view that `ordex dump` refuses.
