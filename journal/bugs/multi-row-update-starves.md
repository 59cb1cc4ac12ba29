# A multi-row UPDATE starved beside short transactions

- **Found by:** An independent tester of writes (a model).
- **Symptom:** An UPDATE of 1,000 rows ran until its timeout while 16 clients each held one row for 20 ms.
- **Cause:** A store refuses a whole prepare if one key is blocked, so the statement needed all its keys free at one instant.
- **Fix:** A request that is blocked again after a wait is split at the blocked key. The statement takes the keys before it,
  queues for that one, and then goes on.
- **Test:** `TestLockWaits` in `sql/transaction`: "a statement keeps the rows that it has waited for".
- **Cost:** About four more entries of the group's log for each further blocked key.
- **Rejected:** Splitting only after the blocked key left the earlier rows unlocked during each wait. Partial prepares would
  change a log command.
