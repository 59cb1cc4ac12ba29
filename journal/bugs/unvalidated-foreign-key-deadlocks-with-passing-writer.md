# A NOT VALID foreign key deadlocks with a writer that has passed its lock

- **Found by:** The developer of [the fix for row locks of the parent](unvalidated-foreign-key-deadlocks-with-writer-of-two-children.md) (a model), as what it leaves.
- **Symptom:** A block adds the key. Another transaction locks or references a parent row, writes the parent, and then writes the altered table. It gets 40P01 when the block commits, and none in PostgreSQL.
  So can any writer of both tables once a wait of the block for a table lock has failed, and the block has gone on from a savepoint.
- **Cause:** While the commit waits for its `ROW SHARE` lock, the writer [may pass](new-foreign-key-deadlocks-with-user-of-parent.md) the block's lock of the parent. A failed wait releases that lock.
- **Open:** If it did not pass, it would get 40001 at `REPEATABLE READ`, also where it commits today.
- **Left to try:** Letting only transactions with a fixed snapshot pass.
- **Test:** `unvalidated_foreign_key_deadlocks_with_passing_writer.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
