# EXECUTE committed and then reported 0A000

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A cached `EXECUTE name`, whose statement had been prepared again with other columns, inserted its row and failed.
- **Cause:** The result types were compared when the rows were sent, after the commit.
- **Fix:** They are compared before the commit.
- **Test:** `TestExecuteWithAnOutdatedResultTypeHasNoEffect` in `sql/session`.
- **Cost:** None. The statement still fails, where PostgreSQL returns the new columns.
