# A committed statement reported the error of its temporary file

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** An autocommit `UPDATE ... RETURNING` gave XX001 when its temporary file was damaged, although all its rows had changed.
- **Cause:** The rows are sent after the commit, and an error of that step went to the client like any other.
- **Fix:** Every error of a statement that has committed is 40003, whose message says so, with the cause as its detail.
- **Test:** `TestErrorAfterTheCommitDoesNotReportARollback` in `sql/session`.
- **Cost:** None.
