# A bulk UPDATE restarted without a limit

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** An UPDATE of 300,000 rows never ended beside clients that insert a row and update it soon afterwards.
- **Cause:** Each attempt has a new snapshot with rows that no earlier attempt has locked, and one of them changes before the
  attempt reaches it.
- **Fix:** After two conflicts of attempts with 1,024 rows or more, the statement takes its tables' locks, and sets a write fence
  of a new kind, until it ends. Updates wait for the lock. Inserts, and transactions that already hold rows of the table, do not,
  and no commit is refused.
- **Test:** `TestUpdatePause` in `sql/transaction`: "a bulk update ends although new rows keep changing".
- **Cost:** A new field, used from cluster version 3 on. Other updates wait for the last attempts. On a shared machine the
  script's UPDATE took 9.4 s, against 0.8 s on the idle table; with three conflicts as the threshold it took 15.2 s (one run
  each).
- **Rejected:** A migration's fence gives 40001 to every open writer and blocks inserts. A flat limit on restarts would fail the
  waiters of a hot row.
