# The drop of the migration's role leaves the sequences fenced

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** A role without `SUPERUSER` cut over. After `DROP OWNED BY` that role with `CASCADE`, the source accepted an insert with the key -2147483648, and another sequence still gave 2200H.
- **Cause:** [The fence](source-accepts-nextval-after-cutover.md) belongs to that role, which can create no event trigger. Its triggers and the original options are dropped, but the altered options stay.
- **Fix, in part:** Such a role exhausts the column sequences of other owners, so an insert gets 2200H instead of a negative key.
- **Open:** The options are still lost, though Ordex has them, and so is the value of a column's sequence. One that cycles, or in a source with an event trigger, stays negative.
- **Rejected:** Giving the fence to the tables' owner, which could then replace the procedure that the more privileged role calls. Giving it to `pg_database_owner` [was undone](database-owner-replaces-code-of-fence.md) for the same reason.
- **Failed attempt:** A copy of the triggers and of the restoring procedure for each owner, in a schema of that owner. It was written in SQL, and gave the same results with PostgreSQL 14 and 18.
  After the `DROP OWNED`, an insert got 25006, and the owner's `CALL` restored the sequence. But `ALTER TABLE ... OWNER` does not move that copy. The former owner then replaced the trigger's
  function, and the new owner's insert succeeded and granted it another table. Its `CALL` got 42501. That escalation is worse than the bug.
- **Test:** `TestSequenceThatOutlastsFenceGivesNoKeyBeyondItsRange`, seen to fail without the fix, and for the rest
  `drop_of_migration_role_leaves_sequences_fenced.py` in testing/knownbugs, an expected failure.
- **Cost:** With an exhausted sequence, a writer with `ordex.allow_writes` must give the key.
