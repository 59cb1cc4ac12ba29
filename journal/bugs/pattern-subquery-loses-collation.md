# A pattern match with a subquery ignored the collation

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `x ILIKE ANY (subquery)` and `x ~* ANY (subquery)` matched letters beyond ASCII under `COLLATE "C"`, on either side.
- **Cause:** The comparison was built without the collation of its operands.
- **Fix:** It uses that of the left side and the implicit one of the subquery's column.
- **Test:** `differential/testdata/collation.sql`.
- **Cost:** None.
