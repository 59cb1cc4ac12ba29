# A rollback during an outage of meta kept its locks

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After 15 s without meta, the rows of a transaction that had been rolled back stayed locked while its gateway had an
  older snapshot.
- **Cause:** The gateway tried the abort once, and nobody else aborts a transaction of a live gateway.
- **Fix:** It repeats the abort, also after 40003, until meta answers.
- **Test:** `TestRollbackOutlastsAnOutageOfMeta` in `kv/transaction`.
- **Cost:** A goroutine for each such transaction during the outage.
