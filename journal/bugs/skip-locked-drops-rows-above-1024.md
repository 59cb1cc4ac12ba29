# SKIP LOCKED dropped unlocked rows beyond the first 1,024

- **Found by:** An independent tester who acted as a user (a model).
- **Symptom:** Without concurrency, about half of a large result was missing.
- **Cause:** A batch has up to 1,024 needed rows and some spare ones. The cap also applied to the number of rows to lock, so the
  spare rows were discarded untried although the limit needed them.
- **Fix:** The cap sizes only the batch. Every candidate is tried unless the limit is satisfied first.
- **Test:** `sql/transaction/testdata/queues.txt`: "a large result has every row that is not locked".
- **Cost:** One call locks up to 2,048 rows.
