# Erasure left rows of dropped tables that d01c3c0 had leaked

- **Found by** an independent tester who scripted the unconfirmed leads (a model).
- **Symptom.** After the upgrade and a successful `admin erase`, segment files had rows of a table that d01c3c0 had dropped.
- **Cause.** [The fix of the leak](dropped-table-stays-on-disk.md) prevented only new ones. To a store such rows are live.
- **Fix.** Each store reports the indexes that its files have. `admin erase` then takes a confirmed snapshot, and has the stores remove the indexes that have no range in it.
  An index has ranges before its first entry, so that order cannot select a new index. The view of a deposed meta leader could, hence the confirmation.
  A store of an earlier release reports nothing, which fails the command.
- **Test.** `TestEraseRemovesRowsOfIndexesWithoutRanges` in `tools/admin`.
- **Cost.** One page read for each further index in a file, and a second pass over the stores if there is a leak. Erasure fails during a rolling upgrade.
