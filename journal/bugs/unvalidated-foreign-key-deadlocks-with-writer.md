# A migration that added a NOT VALID foreign key deadlocked with a writer

- **Found by:** An independent tester of schema changes and access (a model), as a lead.
- **Symptom:** A block ran `ADD FOREIGN KEY ... NOT VALID`. A later transaction wrote the parent and then the child, and got 40P01 when the block committed. In PostgreSQL it waits at the parent.
  So did a block that altered one table and created a child of another, in either order.
- **Cause:** The block locked the altered table at once, but the parent only at its commit.
- **Fix:** Once a block has locked a table, it also locks the parents of its new keys in `SHARE ROW EXCLUSIVE` mode, as PostgreSQL does. A block that only creates children still does not.
- **Rejected:** The full lock of a schema change stops the writers of the parent's other children, which [an earlier fix](new-lock-conflicts-without-cause.md) freed, and adds deadlocks with them.
  Releasing the writer's lock of the parent would turn its 40P01 into a 40001, since the commit gives the parent a new version.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a locked table stops its parent's writers", which failed without the fix.
- **Cost:** The parent's writers wait from that statement on, instead of only during the commit. The statement waits for the open ones, and takes one more lock (not timed).
