# A schema of another role replaced the fence

- **Found by:** An independent tester of recent fixes (a model), as a lead. The developer of the fix (a model) confirmed it. No release has the fence.
- **Symptom:** A role with `CREATE` on the source's database created `ordex_cutover_...` before the cutover. `cutover` then created no triggers, and reported success.
  `failback` also put its staging table and the deleted rows into that role's `ordex_failback_...` and `ordex_deleted_...`.
- **Cause:** The names follow from that of the publication, which every role can read. `hasFence` and `CREATE SCHEMA IF NOT EXISTS` tested only the name.
- **Fix:** A name alone justifies only a drop. Any other use fails unless the schema's owner is a member of the command's role. `cutover` checks that before it changes anything.
- **Rejected:** The same check in the triggers, where `ALTER SCHEMA ... OWNER` would then admit writes without an error. Inactive triggers of a large fence thus refuse writes again
  if a role creates a schema of that name, until it is dropped.
- **Test:** `TestCutoverRefusesFenceOfOtherRole` and `TestFailbackUsesNoSchemaOfOtherRole`, seen to fail without the fix.
- **Cost:** A superuser can repeat the `cutover` or `start` of an ordinary role [only if that owns the tables](superuser-cannot-repeat-cutover-of-table-owner.md). Otherwise the error names the role to pass.
