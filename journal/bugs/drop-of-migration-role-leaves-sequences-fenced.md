# The drop of the migration's role leaves the sequences fenced

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** A role without `SUPERUSER` cut over. After `DROP OWNED BY` that role with `CASCADE`, the source accepted an insert with the key -2147483648, and another sequence still gave 2200H.
- **Cause:** [The fence](source-accepts-nextval-after-cutover.md) belongs to that role, which can create no event trigger. Its triggers and the original options are dropped, but the altered options stay.
- **Open:** No fix was built. Without `CASCADE` the statement fails. After `REASSIGN OWNED`, the new owner's `CALL` restores everything. Ordex still has the original options.
- **Rejected:** Giving the fence to the tables' owner, which could then replace the procedure that the more privileged role calls.
- **Left to try:** Keeping the original options in a comment on each sequence, which outlasts the role.
- **Test:** `drop_of_migration_role_leaves_sequences_fenced.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
