# A NOT VALID foreign key deadlocks with a writer of two children

- **Found by:** An independent reviewer of the fixes to locks (a model), as what [two](unvalidated-foreign-key-deadlocks-with-writer.md) [fixes](new-foreign-key-deadlocks-with-user-of-parent.md) leave. Release 0.4 has it too.
- **Symptom:** A block adds the key. A later transaction inserts into another child of the parent, and then writes the altered table. It gets 40P01 when the block commits, and none in PostgreSQL.
  So can any writer of the parent once a wait of the block for a table lock has failed, and the block has gone on from a savepoint.
- **Cause:** The commit gives the parent a new version, so it waits for the writer's `ROW SHARE` lock. A failed wait releases the lock that stops the parent's writers.
- **Open:** No fix was attempted. The full lock from the start would stop the writers of all children, and deadlock with them if the block alters their table later.
- **Left to try:** A commit that accepts the `ROW SHARE` users of the parent's previous version if it has only gained a reference.
- **Test:** `unvalidated_foreign_key_deadlocks_with_writer_of_two_children.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
