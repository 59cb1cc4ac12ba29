# An erasure corrupted the indexes of an open transaction

- **Found by** an independent tester of the changes to erasure (a model). No release had the bug.
- **Symptom.** After `admin erase` beside an uncommitted CREATE INDEX on a table with a dropped column, INCLUDE columns read as NULL, and unique keys found no row.
- **Cause.** The catalog entry that stages new indexes lists only those. Erasure took the first for the primary index, and cleared the positions of the dropped columns in it.
- **Fix.** Erasure skips staging entries. New indexes have no values of columns that were dropped earlier.
- **Test.** `TestEraseKeepsTheFieldsOfAnIndexThatAnOpenTransactionCreated` in `tools/admin`.
- **Cost.** None.
