# Truncating a partition deleted rows of another in Ordex

- **Found by:** An independent tester of migration (a model).
- **Symptom:** With the encoding WIN1251, the bounds of a partition selected other rows in Ordex.
- **Cause:** Only the collation was checked, but the order of `C` depends on the encoding.
- **Fix:** Text ranges are evaluated only for encodings that sort like UTF-8. Otherwise the migration stops before it deletes a row.
- **Test:** `TestPartitionBoundsInOtherEncodingAreNotEvaluated`.
- **Cost:** None.
