# COPY reported a lost advisory lock without a SQLSTATE

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After the loss of an advisory lock, psycopg raised an error of its own for `COPY TO`, instead of 55000.
- **Cause:** The locks were confirmed at the end of the transaction, after the command tag was sent.
- **Fix:** The last statement of an implicit transaction without writes confirms them before its tag.
- **Test:** `TestLostAdvisoryLocksFailSchemaChangesAndImports` in `sql/transaction`.
- **Cost:** None, since the call has only moved.
