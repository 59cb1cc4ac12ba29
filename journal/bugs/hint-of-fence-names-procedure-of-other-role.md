# The hint of a fenced write could name the procedure of another role

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After a cutover of a source without sequences, a role with `CREATE` on the database created `<fence>_sequences.drop_fence()`. The hint of 25006 then advised a `CALL` of it.
  A repeated `cutover` likewise printed a `CALL` of that role's `<fence>_triggers.drop_triggers()`.
- **Cause:** Both procedures were found [by name alone](schema-of-other-role-replaces-fence.md).
- **Fix:** The hint names the procedure only if its owner is a member of the owner of the trigger's function. The commands name one only if its owner is a member of their role.
- **Rejected:** Creating all three schemas with every fence. A `DROP SCHEMA` of the fence would then leave the others, unless a superuser's event trigger removed them.
- **Test:** `TestFenceNamesNoProcedureOfOtherRole`, seen to fail without the fix, and `TestHintNamesProcedureOfOrdinaryRole`.
- **Cost:** None.
