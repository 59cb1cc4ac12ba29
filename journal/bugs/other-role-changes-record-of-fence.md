# Another role could change the fence's record of the sequences

- **Found by:** An independent tester of recent fixes (a model), as a lead. The developer of the fix (a model) confirmed it. No release has it.
- **Symptom:** A member of `pg_write_all_data` deleted the rows of `<fence>_sequences.originals`. `failback` then reported success, and left a sequence exhausted.
  With default privileges of the migration's role, a role could also truncate that table, create a trigger on it, and create `drop_fence()` in the fence's own schema, which `failback` calls.
- **Cause:** No privilege binds `pg_write_all_data`, and default privileges apply to every new schema and table.
- **Fix:** A trigger skips each write to `originals` of a role without its owner's privileges. The migration revokes `CREATE` on its schemas, and `TRIGGER`, `TRUNCATE` and `REFERENCES` on that table.
- **Rejected:** Row security, or revoking all privileges. Either would stop the `pg_dump` of a role that can read everything else.
- **Test:** `TestOtherRoleCannotChangeFence`, seen to fail without the fix.
- **Cost:** None. Such a member can still `setval` the value to restore, as it can any other sequence.
