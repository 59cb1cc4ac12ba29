# An expired snapshot read an erased column as NULL

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After `DROP COLUMN` and `admin erase`, a transaction whose snapshot had expired read NULL in every row, instead of getting 72000.
- **Cause:** A store refuses a snapshot by the watermark that its group has logged, and an idle group logs none. The [erasure of columns](erase-keeps-dropped-column.md) waited only for meta's watermark.
- **Fix:** A replica erases columns only after its group has logged the erasure's timestamp, and a store that was asked to erase logs it in the groups that it leads.
- **Test:** `TestExpiredSnapshotDoesNotReadAnErasedColumn` in `tools/admin`.
- **Cost:** One log entry for each idle group and erasure, if any table has a dropped column. Such an erasure needs a leader in every group.
