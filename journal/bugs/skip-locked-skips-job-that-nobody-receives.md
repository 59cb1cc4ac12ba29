# SKIP LOCKED skips a job that nobody receives

- **State:** Open.
- **Found by:** Independent testers of commits and of locks (models), with a history checker under random faults.
- **Symptom:** A scan of a queue passes over a job that no other transaction has received. It showed in 1 of 15 runs of 70 s before the fixes of locks,
  and in 1 of 3 and 2 of 20 after them. Those runs reported no lost or repeated job.
- **Cause:** Not confirmed. Probably another statement holds the row for a moment, and then restarts or returns other rows.
- **Tried:** A short result releases its rows before its restart, which did not end it. Four runs with only the queue's clients did not show it, so it has no script.
- **Left to try:** Record the holder that each skipped row had, to confirm the cause. Then lock only the rows that a statement returns.
