# A new foreign key deadlocked with transactions that used its parent and then wrote it

- **Found by:** An independent reviewer of the fixes to locks (a model). It was a regression of [a fix](unvalidated-foreign-key-deadlocks-with-writer.md); no release had it.
- **Symptom:** A block ran `ADD FOREIGN KEY ... NOT VALID`. Another transaction locked a parent row or inserted into another child, and then updated the parent. It got 40P01 when the block committed.
- **Cause:** It held `ROW SHARE` and waited for the block's `SHARE ROW EXCLUSIVE`. Unlike in PostgreSQL, the commit needs a lock that conflicts with `ROW SHARE`.
- **Fix:** While the block waits for a table lock, its lock of the parent is a queued request again. Meta already moves the requests that a waiter awaits ahead of that waiter's. The other writers of the parent stay behind it.
- **Result:** Migrations ran for 30 s beside both kinds of writers, once on each build. There were 44 deadlocks before the first fix, 190 with it, and none with this one.
- **Rejected:** Undoing the first fix brings back its deadlock. The full lock from the start stops the writers of other children, and deadlocks with them if the block alters their table later.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a user of a new parent may go on to write it", which failed without the fix.
- **Cost:** The block takes one more lock of the parent. Each later wait for a table lock takes two more log entries and one more recall for each statement that has added such a key (not timed).
- **Limit:** A transaction that uses the parent first and then writes the altered table [still deadlocked](unvalidated-foreign-key-deadlocks-with-writer-of-two-children.md) with the commit.
