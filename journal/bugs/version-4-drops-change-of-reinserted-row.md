# Cluster version 4 dropped the change of a reinserted row

- **Found by:** An independent tester of recent fixes (a model), with random transactions against PostgreSQL.
- **Symptom:** Before `admin upgrade`, a transaction deleted, inserted and updated a row. A publication of only updates sent nothing, where PostgreSQL's updates the subscriber's row.
- **Cause:** The net effect is a deletion and an insert. [Its check](slot-misses-writes-before-upgrade.md) looked only for omitted operations after a published one.
- **Fix:** If a publication omits inserts, it also refuses a published change that follows an omitted deletion of its key, or an omitted `TRUNCATE`.
- **Test:** `TestIncompleteNetEffectIsRefusedAtVersion4`, whose cases without inserts fail without the fix.
- **Cost:** After such a `TRUNCATE`, or beyond the limit of key hashes, any key counts. A third set of key hashes at the commit, within the same limit.
- **Kept:** An insert and a later change of its row still arrive as an insert, which such a publication omits. They would reach only a row that an earlier transaction's omitted deletion has left.
