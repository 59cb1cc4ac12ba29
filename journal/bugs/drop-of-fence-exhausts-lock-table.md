# The drop of the fence exhausts the source's lock table

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** With default settings, `cutover` succeeded for 3,800 tables with a `serial` each, and for 5,000 partitions. The statement that it printed then got 53200. `failback` runs the same statement last.
- **Cause:** [The check](cutover-of-many-sequences-exhausts-lock-table.md) counts only sequences, but the drop also locks each table and each trigger.
- **Open:** No fix was built. The statement changes nothing, and its hint names `max_locks_per_transaction`.
- **Rejected:** Counting those locks too. PostgreSQL's table holds more than its nominal size, twice as many in one run, so `cutover` would refuse sources whose fence can be dropped.
- **Left to try:** Disabling the triggers' function in the transaction that restores the sequences, and dropping the triggers afterwards, a few at a time.
- **Test:** `drop_of_fence_exhausts_lock_table.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
