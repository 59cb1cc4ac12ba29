# A blocked read of meta's log hid all stores

- **Found by:** The developer of the store fixes (a model), from a tester's lead.
- **Symptom:** Meta's leader blocked while it read its log for a restarted member. A successor was elected, but the stores kept reporting to the former leader,
  so no store was live and nothing was repaired. d01c3c0 does the same.
- **Cause:** A stall was measured in ticks. The ticker needs each log's mutex for its heartbeats, and a read holds it, so time stopped and the process [never counted as stalled](blocked-meta-leader-disk-hides-all-stores.md). Stores had the same fault.
- **Fix:** A goroutine that does nothing else measures stalls.
- **Test:** `TestLeaderThatBlocksInAReadOfItsLogIsStalled` in `meta`.
- **Cost:** One more timer in each store and meta member, at the interval of the ticks.
