# A migrated membership allowed SET ROLE to a superuser

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `GRANT admin TO app WITH SET FALSE` became a plain membership. One with `INHERIT FALSE` was omitted without a finding.
- **Cause:** The query of the roles ignored `set_option`, and `NOINHERIT` before PostgreSQL 16.
- **Fix:** A membership that lacks either option is omitted with a finding. Two similar ways to a superuser are closed: a role that is one only in Ordex is refused, and a view of `pg_database_owner` or another built-in role does not stay with the role of the migration.
- **Test:** `TestRolesGainNoPrivileges` and `TestNamesThatConferPrivilegesInTargetAreRefused`.
- **Cost:** A source with `SET FALSE` needs `--skip-unsupported`.
