# The drop of the fence exhausts the source's lock table

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** With default settings, `cutover` succeeded for 3,800 tables with a `serial` each, and for 5,000 partitions. The statement that it printed then got 53200. `failback` runs the same statement last.
- **Cause:** [The check](cutover-of-many-sequences-exhausts-lock-table.md) counts only sequences, but the drop also locks each table and each trigger.
- **Fix:** If the drop could exceed the lock table, the triggers' function is in a schema of its own, and admits all writes once the fence is gone. The drop then locks only sequences.
  `failback`, `cancel` or a second printed `CALL` removes the triggers afterwards, one in each transaction.
- **Rejected:** Counting those locks too. PostgreSQL's table holds more than its nominal size, twice as many in one run, so `cutover` would refuse sources whose fence can be dropped.
- **Test:** `TestLargeFenceIsDroppedWithinLockTable`, seen to fail without the fix. The script `drop_of_fence_exhausts_lock_table.py` passed, and is removed.
- **Cost:** A second statement for such a source. PostgreSQL drops the row trigger of a partitioned table in one transaction, with two locks per partition. If that fails, it stays, inactive.
