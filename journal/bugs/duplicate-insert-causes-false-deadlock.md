# An insert of an existing key caused a false deadlock

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** An `INSERT` waited for an open update of its key. A third transaction that only referenced the row, and waited for the
  inserter, got 40P01.
- **Cause:** Once one holder had written the key, the insert queued in mode `UPDATE`, and reported every holder to meta.
- **Fix:** It reports the writer alone, and leaves the queue to look for the duplicate when no holder has a write.
- **Test:** `an insert of an existing key waits for its writer ...` in `sql/transaction/testdata/locks.txt`.
- **Cost:** None.
