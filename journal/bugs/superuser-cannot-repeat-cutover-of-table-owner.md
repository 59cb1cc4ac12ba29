# A superuser could not repeat the cutover of the tables' owner

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the `cutover` of an ordinary role, a superuser's `cutover` and `start` failed. Release 0.4 has no such check.
- **Cause:** [The check of the fence's owner](schema-of-other-role-replaces-fence.md) also refused the owner of the tables, which can drop the triggers of any fence.
- **Fix:** Such a fence counts if its owner has the privileges of each table's owner, and each table has its trigger.
  A superuser's `cutover` still refuses that role's fence of sequences, whose code it would run. The error names the role to pass.
- **Test:** `TestSuperuserRepeatsCutoverOfOrdinaryRole`, seen to fail without the fix.
- **Cost:** None.
