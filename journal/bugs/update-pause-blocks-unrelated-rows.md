# The pause of a bulk statement blocked unrelated rows

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** While the statement waited for an open transaction, every update of the table waited too, even with NOWAIT, and
  that transaction got 40P01.
- **Cause:** Updates queued for the table's lock whatever their wait policy, and the statement kept it during its own waits.
- **Fix:** Updates poll the fence and take no lock. NOWAIT and SKIP LOCKED pass. The fence is removed while the statement has
  waited for one lock for over a second. That limit doubles each time, up to 8 s.
- **Test:** `TestUpdatePause` in `sql/transaction`.
- **Cost:** Each waiter makes a snapshot call every 50 ms, and is not in `pg_locks`. Transactions that keep holding new rows for
  over 8 s, or that change them with SKIP LOCKED, can still restart the statement.
- **Rejected:** Ending the pause at any lock wait would end it in every attempt on a busy table. Exempting each transaction that
  holds a lock would exempt most updates of an application.
