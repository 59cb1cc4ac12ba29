# A NOT VALID foreign key deadlocked with a writer of two children

- **Found by:** An independent reviewer of the fixes to locks (a model), as what [two](unvalidated-foreign-key-deadlocks-with-writer.md) [fixes](new-foreign-key-deadlocks-with-user-of-parent.md) leave. Release 0.4 has it too.
- **Symptom:** A block adds the key. A later transaction inserts into another child of the parent, and then writes the altered table. It got 40P01 when the block committed, and none in PostgreSQL.
- **Cause:** The commit gives the parent a new version, so it waits for the writer's `ROW SHARE` lock.
- **Fix:** If that wait is part of a deadlock, meta ends it first. The commit then waits only for the parent's writers, and the new version accepts the transactions that have only locked rows of an older one.
  A writer of an older version is still refused, so no deletion can miss the key.
- **Rejected:** The full lock from the start would stop the writers of all children, and deadlock with them if the block alters their table later.
  Never waiting for `ROW SHARE` would give 40001 to each `REPEATABLE READ` transaction that references a row and updates it after the commit.
  Dropping the check of the version for row locks would leave only the table lock between a foreign key and a replaced index.
- **Result:** Random transactions that use the parent first ran beside such migrations for 240 s, once on each build. Before, 1,297 of 1,962 got 40P01 and 22 got 40001.
  Now 124 and 563 of 2,139 did. In a shorter run, every 40001 was at `REPEATABLE READ`. No run left an orphan or failed a migration.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a new reference passes a deadlocked row lock", which fails without the fix.
- **Cost:** A kind of precondition and a field of a table, both from cluster version 5 on. Before `admin upgrade` the deadlock remains. It still counts in the metric of deadlocks.
  After such a commit, a transaction with an older fixed snapshot that goes on to write either table gets 40001.
- **Limit:** A transaction that has written the parent [still deadlocks](unvalidated-foreign-key-deadlocks-with-passing-writer.md).
