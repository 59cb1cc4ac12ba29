# An upsert took the columns of `old` for NOT NULL

- **Found by:** An independent tester of clients (a model).
- **Symptom:** For an inserted row, `RETURNING old.column IN (subquery)` was false instead of NULL.
- **Cause:** The binder kept the NOT NULL columns of the target, although the lookup of the conflicting row is a left join.
- **Fix:** The lookup removes them from that set, as other outer joins do. The optimizer trusts NOT NULL only inside the block that reads the table.
- **Test:** `TestOldRowOfInsertingUpsertIsNull`.
- **Cost:** Such a subquery has the NULL test of any nullable operand.
