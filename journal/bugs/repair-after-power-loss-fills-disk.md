# A repair after a power loss filled a disk

- **Found by:** An independent tester of the core (a model).
- **Symptom:** A store returned empty, with 128 MiB, while the whole cluster restarted. It was given three groups of 62 MiB, and fell to 2 MiB free.
- **Cause:** Only a group's leader reports its size, and meta keeps the reports in memory. An unknown size counted as 0, which fits anywhere.
- **Fix:** A replacement waits for the size. It goes on without it once the group has had no leader for 20 s, or has lost two stores, since the
  group may then need the new store for a quorum. Such a copy is still cancelled at the receiver's reserve.
- **Test:** `TestRepairWaitsForTheSizesOfGroups` in meta/placement.
- **Cost:** After a change of meta's leader, a repair starts one heartbeat later, or up to 20 s later for a group without a leader.
