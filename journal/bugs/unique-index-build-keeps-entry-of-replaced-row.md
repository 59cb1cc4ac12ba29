# A unique index kept the entry of a row that was replaced during its build

- **Found by:** An independent tester of the core (a model).
- **Symptom:** During `CREATE UNIQUE INDEX`, a transaction inserted a row with the value of an old one, and then changed or deleted that.
  The build succeeded, and the index mapped the value to the old row and lacked the new one.
- **Cause:** The deferred insert and deletion of that key were collapsed into a lock, as if both concerned one row. No deletion hid the
  entry that the build had attached, and that made up for the missing one in the build's count.
- **Fix:** Deferred writes are prepared before a statement deletes one of their keys, so the deletion always reaches the store. The build
  then fails with 23505. Collapsing the two into a deletion would tell the change log of a row that never existed.
- **Test:** `TestIndexBuildKeepsNoEntryOfAReplacedRow` in `sql/mutation`. That depends on the timing of the build, unlike
  `TestDeferredWrites/DeletionOfADeferredInsertReachesTheStore` in `kv/transaction`, which failed without the early prepare.
- **Cost:** A transaction that deletes a key that it has written takes one more replicated prepare (not timed).
