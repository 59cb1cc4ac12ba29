# The check of sequences ran a function of another role

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, a role created a table in the source, with a default that used a later sequence, and an index whose predicate called its function.
  `verify` ran that function as the superuser. It also succeeded, as did `failback`, although both databases had given the same value.
- **Cause:** The check looked for the sequence's last value in every table that uses it. The planner evaluates an immutable function in an index, and nothing compares a table that is only in the source.
- **Fix:** It reads only the tables that are in both databases, which the comparison reads anyway.
- **Test:** `TestSequenceCheckReadsNoTableOfOnlyTheSource`, seen to fail without the fix.
- **Cost:** The tables are listed once more if a sequence is not fenced.
