# One full disk throttled the writes of its groups

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** One full follower with a disk of 48 MiB limited writes to about 0.5 MB/s, although the majority had 500 MiB free. d01c3c0 does the same.
- **Cause:** The rate followed the fullest responsive replica, also one that got no entries, and whose free space therefore never changed.
- **Fix:** The rate ignores a voter that cannot catch up, and a learner at its reserve. A voter counts again once a quorum needs it.
  The script's 100 rows took 28 and 26 s on a shared machine, where the tester had 55 and 58 rows after 55 s. In the second run, 17 s passed while the small disk filled, when the limit protects it.
- **Tests:** `TestFollowerThatGetsNoEntriesDoesNotLimitTheRate` and `TestExhaustedVoterLimitsTheRateOnlyIfAQuorumNeedsIt` in `replication`.
- **Failed attempt:** Ignoring only those that cannot catch up. Meta replaces a replica that refuses its snapshot about once a second, and each new learner limited the rate until its own refusal.
- **Cost:** The full replica falls behind faster, so it needs a snapshot sooner.
