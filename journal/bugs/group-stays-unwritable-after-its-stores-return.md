# A group took no write until it was copied in full, although its stores were back

**Found by** an independent tester of epochs (a model). Two stores of a group were down for 25 s. After their restart, writes failed for 73 s (40 MB at 1 MiB/s).

**Cause.** The group had been re-formed from the third store and two empty ones. Its leader could commit nothing before a whole snapshot had arrived,
an admission needs a commit, and meta never re-formed a group that had a Raft leader.

**Fix.** If a leader has been unable to commit for 2 s, and a replica with data has no vote, meta re-forms the group. It prefers the voters of which a majority
hold the required position. Each incarnation of a replica causes this at most once, so a copy can always finish. The rule also covers a leader that has
committed before, and whose only live follower waits for a snapshot.

**Tests.** `TestReturnedStoresEndTheWaitForACopy`, and the model `TestReturnedStoresCommitWithoutACopy`.

**Cost.** The re-formation ends the copies in progress. If the returned store needs a snapshot too, the outage is longer than it would have been.

**What failed.** The first rule required that fewer than two voters hold the required position. The model showed a voter that holds it and still needs a
snapshot, because the leader has truncated later entries.
