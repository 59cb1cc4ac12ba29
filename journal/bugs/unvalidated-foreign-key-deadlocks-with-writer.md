# A migration that adds a NOT VALID foreign key deadlocks with a writer

- **Found by:** An independent tester of schema changes and access (a model), as a lead.
- **Symptom:** A block runs `ADD FOREIGN KEY ... NOT VALID`. A later transaction writes the parent and then the child, and gets 40P01 when the block commits. In PostgreSQL it waits at the parent. The same order with `LOCK TABLE` does not deadlock.
- **Cause:** The block locks the child at once, but the parent only at its commit.
- **Open:** No fix was attempted. Locking the parent at once would undo [a fix](new-lock-conflicts-without-cause.md) that docs/clients.md promises: the writers of the parent and of its other children continue during the migration.
- **Left to try:** Release the writer's claim on the parent while it waits for the child, and validate that claim again afterwards.
- **Test:** `unvalidated_foreign_key_deadlocks_with_writer.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
