# A widened serial column kept the limit of its old type

- **Found by:** An independent reviewer of [the fix for bounds](increment-sign-resets-sequence-bounds.md) (a model).
- **Symptom:** With a stored `MAXVALUE 2147483647`, `nextval` still gave 2200H after both the column and its sequence became `bigint`.
- **Cause:** The sequence took the column's type, but not the limit. `ALTER SEQUENCE ... AS` then saw no change of type.
- **Fix:** The bounds move whenever a sequence follows its column, and not only for an identity.
- **Test:** `sql/ddl/testdata/sequences.sql`.
- **Cost:** None.
