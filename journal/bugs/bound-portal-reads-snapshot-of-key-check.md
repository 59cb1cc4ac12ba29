# A bound portal read the snapshot of a foreign key's check

- **Found by:** An independent tester of faults and portals (a model).
- **Symptom:** At REPEATABLE READ, a SELECT that was bound before `SET CONSTRAINTS` read a later snapshot than its transaction.
- **Cause:** Every locking statement starts the bound portals, and the check does so at a new snapshot. Likewise a first write started them, and could then restart at a later one.
- **Fix:** Internal statements start no portal. At REPEATABLE READ, bound portals start before a first write, which then keeps their snapshot.
- **Test:** `testBoundBeforeKeyCheck` and `testBoundBeforeFirstWrite` in `pgwire`.
- **Cost:** Such a write gets 40001 on a conflict, as in PostgreSQL.
