# A canceled `RETURNING` buffered its whole result

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A cancel or `statement_timeout` after the commit of an `UPDATE ... RETURNING` with a slow client took a gateway of 128 MiB to 868 MiB.
- **Cause:** A committed statement ignores the cancellation and sends all rows. But the cancellation had made the socket's writes return at once, and keep what they could not send.
- **Fix:** Such a statement lets the writes block again.
- **Test:** `testCanceledCommittedResult`.
- **Cost:** None.
