# A step of the clock shifted past reads

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** After a step of 20 s, `ordex.read_time` and `restore --at` gave the state of another time. `backup list` included the times
  of a gap, which a restore refuses.
- **Cause:** The search took the first pair of samples around the time. A step back that was shorter than the idle time before it left no
  trace at all. The list knew only the first and the last time of a chain.
- **Fix:** The leader compares its wall clock with the monotonic one, and records a step back. A time that the clock has passed twice is
  refused. Each log file lists the periods that the clock has passed, which the list and the restore use. Log files from below cluster
  version 5 have no such list.
- **Rejected:** Two samples for each step: five steps without a commit filled an interval, which then never advanced.
- **Test:** `TestIntervalAdvancesAfterManyStepsOfTheClock`, `TestTimeThatTheClockPassedTwiceIsRefused`, `TestListOmitsADowntime`.
- **Cost:** After a step back, a period of its length, plus up to one interval of meta's garbage collection, cannot be read or restored. A
  read of a time scans all samples.
