# A repeated cutover blocks the drop of the migration's role

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** A superuser's second `cutover` fenced a new sequence. `DROP OWNED BY` that role then failed with 42601.
- **Cause:** Only the first `cutover` switched to the bootstrap role, so the sequence with the state to restore was dropped before the restoration.
- **Fix:** Each `cutover` of a superuser switches.
- **Test:** `TestLaterSequenceIsRestoredWithDropOfMigrationRole`, seen to fail without the fix.
- **Cost:** None.
