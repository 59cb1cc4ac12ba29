# An insert of an existing key waited for row locks

- **Found by:** An independent tester of the core (a model).
- **Symptom:** Two transactions that had each added a child of one row got 40P01 when they tried to insert that row. PostgreSQL
  gives 23505 at once.
- **Cause:** A store reported the holders of a key before it looked for the key.
- **Fix:** With `reports_locked_duplicates`, an insert of an existing key is blocked only by a write. Logged prepares without the
  field keep their outcome.
- **Test:** `sql/transaction/testdata/locks.txt`: "an insert of an existing key waits for no lock".
- **Cost:** Two bytes in each prepare. It needs cluster version 3.
