# A change of direction reset the bounds of a sequence

- **Found by:** An independent tester of clients (a model).
- **Symptom:** After `ALTER SEQUENCE ... INCREMENT -1`, `nextval` returned 0 and negative values, where PostgreSQL stops at 1.
- **Cause:** A default bound is not stored, and followed the sign of the increment.
- **Fix:** A change of the sign stores both bounds. A stored bound of an identity that is the limit of its type now follows `ALTER COLUMN ... TYPE`, as in PostgreSQL.
- **Test:** `sql/ddl/testdata/sequences.sql`.
- **Cost:** None.
