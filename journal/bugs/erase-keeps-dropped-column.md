# Erasure left the values of a dropped column

- **Found by** an independent tester who scripted the unconfirmed leads (a model).
- **Symptom.** After `DROP COLUMN` and a successful `admin erase`, the segment files of all replicas had the column's values.
- **Cause.** `DROP COLUMN` changes only the descriptor, and stores have no schema. An `UPDATE` or a rewrite of the table also copied the values into new rows.
- **Fix.** Gateways write NULL for a dropped column. `admin erase` sends the positions of the dropped fields, and each store rewrites the files in which one is not NULL.
  Replicas do that in their own time, so `admin check` digests those fields as NULL. Version 2 has gateways and stores that do neither, so there the command erases the rest,
  and then fails with the names of the tables.
- **Tests.** `TestEraseRemovesTheValuesOfDroppedColumns` and `TestCheckAcceptsADroppedColumnThatOnlyOneStoreHasErased` in `tools/admin`.
- **Cost.** Every erasure reads the tables that have a dropped column. This was not timed.
