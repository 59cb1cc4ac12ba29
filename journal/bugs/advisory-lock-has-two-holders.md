# A session was told that it held a lost advisory lock

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** After a gateway's pause, its session got true for a lock that another session held, and its setval committed.
- **Cause:** The gateway counted repeated locks and unlocks without asking meta, and only the commit of a transaction carried the
  lock owner.
- **Fix:** A repeated lock and an unlock ask meta. The context of setval, of a schema statement and of an import carries the owner
  into each commit that they make on their own.
- **Test:** `TestLostAdvisoryLocksFailSchemaChangesAndImports` in `sql/transaction`.
- **Cost:** A repeated lock and each `pg_advisory_unlock` add one entry of meta's log (not timed).
