# A cancellation failed a later FETCH

- **Found by:** An independent tester of queries (a model), from reading.
- **Symptom:** A `MOVE` that ran into its `statement_timeout` succeeded. The next `FETCH` got 57014, although it had no timeout.
- **Cause:** An operator that reads ahead holds an error of its input until the rows before it are consumed. Only statements that send rows checked for a cancellation themselves.
- **Fix:** A portal checks after each row of its query.
- **Test:** `TestTimeoutDuringReadAheadFailsItsOwnStatement` in `sql/session`.
- **Cost:** None.
