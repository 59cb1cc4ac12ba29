# The fault test with a subscriber stalled

- **Found by:** `TestSubscriberSeesWholeOrdersThroughFaults`, in about one of 200 runs.
- **Symptom:** Checkouts stopped for two minutes after a kill. The goroutines of one such run showed no leader of meta, with two of three members running.
- **Cause:** The test killed the next member once the stores' groups were healthy, while the last one could still be joining. That is two
  failures of three members. The manual's rolling restart also waits until no member is joining or silent.
- **Evidence:** A loop of only those kills, on shared cores, lost meta for 12 s in 94 of 1,031 rounds, each after a status with a joining or silent member.
  With the manual's wait it did so in none of 1,195.
- **Fix:** The test waits in the same way. Its faults and checks are unchanged.
- **Cost:** None.
