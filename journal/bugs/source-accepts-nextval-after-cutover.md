# The source accepts nextval after the cutover

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate cutover`, `nextval` gave the same value in both databases.
- **Cause:** A sequence can have no [trigger](source-accepts-writes-after-cutover.md). An `INSERT` is refused before it takes a value.
- **Fix:** `cutover` exhausts a sequence by an increment beyond its bounds. One that cycles, or that a column or an event trigger may use, continues at the far end of its type,
  outside the range of Ordex. A procedure restores them, with the values that a `failback` has recorded. A superuser's event trigger calls it when the schema of the triggers is
  dropped. Any other role can create no event trigger, so `cutover` prints a `CALL`, and a `DROP SCHEMA` alone leaves the tables read-only. `check` refuses a source in that state,
  whose options it would copy. No command runs the procedure of a less privileged role.
- **Rejected:** Revoking privileges, which binds neither a superuser nor `pg_write_all_data`. A gap by `setval` alone, which Ordex reaches in the end, and which
  `TRUNCATE ... RESTART IDENTITY` undoes. It would need the same restoration, since keys near 2^62 break clients. `default_transaction_read_only` misses open sessions.
- **Test:** `TestSourceRefusesNextvalAfterCutover`, `TestColumnSequencesOfSourceRepeatNoValueOfTarget` and `TestFailedFailbackKeepsSequencesOfSourceFenced`.
  `TestOrdinaryRoleFencesSequences` and `TestOrdinaryRoleCutsOverDespiteEventTrigger` were seen to fail without the procedure.
- **Cost:** Eight or nine statements for each sequence in the pause, and [the limit of the lock table](cutover-of-many-sequences-exhausts-lock-table.md), now for every role. A subscription
  whose trigger calls an exhausted sequence stops. A moved `smallint` sequence [can return to its range](fenced-cycling-sequence-reaches-its-range.md). For a role without `SUPERUSER`, a sequence of another
  owner is not fenced, as `check` notes, and a `DROP OWNED` before the `CALL` [can lose the original options](drop-of-migration-role-leaves-sequences-fenced.md).
