# How a replica restarts

## Problem

A restarted replica cannot tell whether its disk was rolled back (I10). If it resumes its Raft identity,
it may vote twice in a term, or vote for a log that lacks an entry it acknowledged. The model in
`internal/testing/protocolmodel` loses a committed write in eight steps that way. A group in which two
replicas restart has no quorum of trusted voters, so a plain full restart needs a protocol too (I11).

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Why not |
| --- | --- |
| Keep the ID, and withhold the vote until caught up | The leader's `Match` for the replica never falls, and the library panics or loops when the log is shorter. |
| Keep the ID, and wait for a term elected without the replica | Unsafe. The old incarnation may have voted in a higher term whose candidate is still collecting votes. It becomes safe only once an entry is committed without the replica, which is what a membership change does anyway. |
| Re-form under a new epoch at every restart and move, with no Raft membership changes | Least code, but each new epoch refuses the open transactions of the group, so a long COPY would fail whenever a store restarts. It also does not help meta. |
| Re-form with the source as the only voter, and add the others as learners | The source would apply its uncommitted tail alone. For meta, that could expose timestamps which a later recovery assigns to other commits. |
| A new random ID at every start, and epochs only for a lost quorum | Chosen. |

With a new ID at each start, no term, vote, commit index or configuration has to be stored, and the
common path (every restart) is the same code as the rare one (a rollback). A replacement is promoted
before the old ID is removed, one change at a time, so no joint configuration is needed.

Divergence is checked by the leader against its log, at admission. Comparing with the last position of the
previous epoch is not enough: a log can end in a higher term and still lack a committed entry.

## What went wrong

- **Snapshots only after the first commit.** It seemed tidy to let a leader send snapshots only once
  it had committed in its term. After a full restart both followers can be behind the leader's
  log, and the leader then never commits. Two of the simulation's first eight seeds hung this way.
- **A dead learner.** A join request that was delayed in a dial buffer admitted an incarnation which
  had been fenced meanwhile. Nothing removed it, and `ordex chaos` found meta with six members. The
  simulation had counted only voters. Silent learners are now removed, and all members are counted.
- **New groups waited a second.** A store without a replica did not count as holding the empty required
  position, so forming waited for its next heartbeat.
- **Late step-down.** The library's quorum check, fed from our heartbeats, let a cut-off meta leader hold
  reads for 1.0 to 1.4 s (simulated). Checking at each tick made it 0.71 to 0.81 s. After a crash, which
  closes the connections, the median is about 50 ms.
  On real processes, a new meta leader took over 0.43 to 0.59 s after SIGSTOP and 0.03 to 0.07 s after SIGKILL (six times each).
- **Split votes.** Followers campaign a tick apart, which seemed enough. On an overloaded machine all three groups of a killed
  store needed two terms and 1.8 s, probably because late ticks made the pre-votes cross. The lower Raft ID now wins a
  crossing. The same experiment then took 0.16 s (one run each, under different load).
- **A dead store looked healthy.** Just after a leader's store was killed and wiped, status showed no under-replicated
  group, because the leader's last report was still current. A voter now counts only if its own report names that leader.
- **A leader that nobody instructed.** In 1 of 440 `ordex chaos` runs (seed 24412), a group accepted no write for over 30 s
  after all faults had ended. Overlapping repairs had dropped a store from the group's record, and the group was then re-formed
  from that store's replica, the most up-to-date one. Assignments went only to the stores of the record, so this leader never
  learned what to do, new replicas did not know its address, and gateways did not route to it. Now every store that reports a
  replica gets its assignment, a leader outside the routed stores hands over, and followers forward join requests to it. The
  simulation had missed it because its repair delay was longer than most of its faults; it now varies from 1 to 7 s.

## How strong the tests are

Nine bugs were planted in the real code, one at a time. The table gives the failing seeds of 40 in
`TestRandomFaults`, and whether a directed test failed.

| Planted bug | Seeds | Directed test |
| --- | --: | --- |
| No fsync | 40 | yes |
| Log truncated above the durable index | 36 | yes |
| Any replica may be the source | 3 | yes |
| Diverged replica not wiped | 0 | yes |
| Meta recovers from a bare majority | 0 | yes |
| ReadIndex without a quorum | 0 | yes |
| Same Raft ID after a restart | timed out | yes |
| Acknowledgment before the fsync | 0 | none at first; added |
| Campaign without an entry of the epoch | 0 | none at first; added |

Random faults find liveness bugs and crude durability bugs. They rarely produce the three or four
coincidences that a safety bug needs, so each such rule has a directed scenario and a planted bug in the model.
