# The fence of a cutover read views of other roles

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** A role of the source became a superuser in two ways. It created a temporary view `pg_stat_subscription`, and called a superuser's `SECURITY DEFINER` function that wrote a fenced table.
  Or, as a member of `pg_write_all_data`, it set `state_id` in the table `originals` to its own view, which the drop of the fence read.
- **Cause:** The triggers' `search_path` lacked `pg_temp`, which then comes first. `restore_sequences` read any relation that `originals` named.
- **Fix:** `pg_temp` comes last, and `restore_sequences` skips a row whose state is outside its own schema.
- **Test:** `TestFenceReadsNoViewOfOtherRole`, seen to fail without either part.
- **Cost:** None. Such a member [can no longer write](other-role-changes-record-of-fence.md) `originals` either.
