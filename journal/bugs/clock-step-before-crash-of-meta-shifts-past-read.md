# A step of the clock just before a crash of all of meta shifts a past read

- **Found by:** An independent tester of the fixes to meta (a model), as the remainder of [another bug](new-meta-leader-logged-its-time-late.md). Another one showed it on real processes.
- **Symptom:** The clock of an idle cluster stepped forward by 5 s, a time was noted, and all meta members were killed at once. They restarted with the clock set back. A read at the noted time had a later commit.
- **Cause:** An idle leader logs its time about twice a second. No entry had a time after the step, so the next leader cannot know that the clock has passed those times before.
- **Variants:** A forward step that was undone between two readings of the leader, or while meta was down, and a step back during that downtime.
- **Fix:** After a forward step of a gateway's clock, `now()` first has the leader log its own time. Gateways and stores also continue the leader's clock on their monotonic ones, and tell
  its successor that estimate, and any forward step that was undone before they could report it. The successor records those times as passed twice.
- **Rejected:** Logging more often only shortens the period. Refusing the times of every step back of a gateway would refuse a restore whenever one machine's clock is corrected.
- **Test:** `clock_reports_test.go` in testing/simulation. `TestStepsOfOnlyAGatewayRefuseNoTime` is its control.
- **Cost:** One call a second from each gateway and store, and one more reading of the monotonic clock for each transaction. After a forward step, a gateway's transactions wait for
  one call, or up to 2 s without meta. A read of a time after an election waits until 2 s after it. A report refuses all times from its step to its arrival, up to 30 s.
- **Open:** A time from outside the cluster, during a step that no process of the cluster has read. Every process then has the same inputs as without the step, where the read must succeed
  with the later commit, so no fix that reads the clock is possible. A notification from the kernel would reach only running processes, without the size of the step.
  `clock_step_before_crash_of_meta_shifts_past_read.py` in testing/knownbugs is the expected failure.
  A step back during a long downtime is [another bug](clock-step-during-long-downtime-shifts-past-read.md).
