# A step of the clock between two meta leaders shifts a past read

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After 12 idle seconds, meta restarted with a clock 8 s behind, and a table's rows were deleted. A read at a time before the restart had none of
  them. After a first fix, a step of 0.3 s at a quick election still did that.
- **Cause:** A successor compared its clock only with the last log entry, after which its predecessor's clock had run on.
- **Fix:** A follower continues the leader's clock on its own monotonic one, from the arrival of entries. At its election it records any lag behind that as a step,
  so those times are refused. A member that has just started has no estimate. It waits until a second after the last entry, since an idle leader logs its time every
  second while the history is in use. A new leader also reads its clock at the election, and so sees a step before its first commit.
- **Failed:** Estimating from the application of entries. A follower learns of a commit up to 100 ms later, which is longer than an election.
- **Rejected:** Waiting out the second at every failover.
- **Test:** `TestIdleTimeThatTwoLeadersPassedIsRefused`, and `TestSmallStepBetweenTwoLeadersShiftsNoRead`, which fails without the second fix.
- **Cost:** With a retention or a slot, an idle cluster logs up to two entries a second, and a restart of all of meta takes at least a second from its last entry.
  A follower reads the clock and takes a mutex for each append. If its clock is over 10 ms behind, its election refuses a period of that length.
