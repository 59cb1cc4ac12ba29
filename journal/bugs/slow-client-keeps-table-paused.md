# A slow client kept its table paused

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** Updates of free rows waited until a client had read the result of its bulk `UPDATE ... RETURNING`.
- **Cause:** The pause ended with the statement, after the result was sent.
- **Fix:** It ends before the first row is sent.
- **Test:** `TestUpdatePause` in `sql/transaction`: "it ends before the result is sent".
- **Cost:** None.
