# A migration lost the write of a gateway of d01c3c0

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A migration copied and dropped a table. The rows that an old gateway had written meanwhile, in a transaction that also changed the table, were lost.
- **Cause:** [The check of copies](new-index-fails-migration-that-copied-table.md) relied on meta's record of the last write, which old gateways do not give for such a transaction.
- **Fix:** A copy that was read below cluster version 3 is outdated by every version that invalidates the table's writers.
- **Test:** `TestMigrationsFollowChangesOfOldGateway`.
- **Cost:** Until `admin upgrade`, another session's `CREATE INDEX` between the copy and the `DROP` gives the migration 40001.
