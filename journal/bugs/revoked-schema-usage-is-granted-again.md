# A migration granted revoked privileges again

- **Found by:** An independent tester of migration (a model).
- **Symptom:** After `REVOKE ALL ON SCHEMA public FROM PUBLIC` in the source, every role could use that schema in Ordex.
- **Cause:** Only grants were copied, on top of Ordex's defaults and default privileges.
- **Fix:** Each schema and relation first loses the privileges of `PUBLIC` and of the source's roles. An owner's revoked privileges are a finding.
- **Test:** `TestRolesGainNoPrivileges`.
- **Cost:** One more statement for each schema and relation.
