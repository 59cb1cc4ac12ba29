# An insert waited for a DELETE that had deleted nothing

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A `DELETE` or `UPDATE` of one row waited, and then found that the row had changed or was gone. Inserts of that key waited
  until its transaction ended.
- **Cause:** The statement locks its row as a write before it reads it, and the leader kept that lock after a wait, whatever the row was.
- **Fix:** The leader turns it into a plain lock if the row does not qualify, and releases it if the row is gone. Taking a plain lock first
  would cost each deletion another round trip.
  A statement that restarts also releases the locks in memory of the keys that have been deleted since its snapshot.
- **Test:** `an insert does not wait for a restarted statement ...` and
  `an insert does not wait for a statement ...` in `sql/transaction/testdata/locks.txt`.
- **Cost:** None.
