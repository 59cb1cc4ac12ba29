# A recovery reported success although it had done nothing

- **Found by:** The developer of the fixes to recovery (a model), in one of 20 runs of a new test.
- **Symptom:** The recovery returned no error, but the table that it announced did not exist.
- **Cause:** Meta ignores the loss of a group whose required position has changed since the report, as a late heartbeat can do, and the command did not notice.
  That run kept no log; an outdated position gives the same symptom every time.
- **Fix:** The leader uses the present position if the survivor is the reported one, and otherwise returns an error.
- **Test:** `TestRecoveryKeepsTheOldRowsOfRewrittenTables`.
- **Cost:** None.
