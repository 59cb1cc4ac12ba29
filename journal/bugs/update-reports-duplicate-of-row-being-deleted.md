# An update reported a duplicate of a row that was being deleted

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** `UPDATE users SET email = lower(email)` gave 23505 at once, although another transaction was deleting one of the two rows.
  PostgreSQL waits, and updates the other.
- **Cause:** Two writes of one key in a statement's buffer failed before any of its rows was locked.
- **Fix:** Unless the statement is a plain insert, the buffer's keys are locked first, and a conflict outranks the duplicate.
- **Test:** `a duplicate among an update's own rows ...` and the next two scenarios of `sql/transaction/testdata/locks.txt`.
- **Cost:** Such a duplicate is reported after a round of lock calls.
