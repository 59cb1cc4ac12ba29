# A crashed bulk update blocked its whole table

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** After a gateway's crash, updates of free rows waited for 15.8 s.
- **Cause:** They waited for an advisory lock, which outlasts its gateway by 15 s.
- **Fix:** The pause is a lease. Its statement sets the fence again each second, and a waiter removes a fence that its gateway has
  seen unchanged for 3 s.
- **Test:** `TestUpdatePauseEndsBeforeTheLocksOfItsGateway` in `sql/transaction`.
- **Cost:** One commit a second during a pause.
- **Rejected:** Asking meta whether the transaction is abandoned needs its gateway and snapshot, which the fence lacks.
