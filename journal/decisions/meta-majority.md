# Meta with a bare majority after restarts

## Problem

A restarted member never kept its Raft ID, since its disk may have been rolled back ([restarts](replica-restart.md)). So meta stayed down in two cases in which a majority ran:

1. Three members are killed, and one returns.
2. The voters have shrunk to three, everything restarts, and one of those three is missing.

A majority of three voters could also commit on two members of one zone, while the third, in another zone, answered.

## A surviving leader proves nothing

The first plan was to recover if the leader had survived, since a leader has every commit. It has only those up to its own term. Take A to E, with leader A:

| Run | Events |
| --- | --- |
| Harmless | C, D and E are killed. C restarts. |
| Loss | A and B are cut off. C, D and E elect a leader, commit, and are killed. C restarts on a copy of its disk from before the cut. |

A, B and C have the same memory and disks after both runs. The majorities ABC and CDE must both be able to commit, since any two members may be down, and they share only C.
Case 2 is the same with the majorities CD and CE of three voters. So no rule over the members' logs can recover, and the evidence must come from elsewhere.
`TestSurvivingMetaLeaderDoesNotResumeWithARolledBackMember` is the second run.

## Options

These were compared by reasoning; only the last was built.

| Evidence | Why not |
| --- | --- |
| The connections closed right after the last heartbeat | A proxy closes connections too, and the promises rely on no timeout. |
| Stores as witnesses: a leader of a bare majority first records its term on them | Every election during a zone's loss would need stores, which need meta to register. A recovery needs the others, which are likely down with the three machines. It does nothing for case 2 after a power loss. |
| Every commit on three disks, also with three voters | It solves case 2 only, and ends the documented service with two members. |
| Inode numbers and change times in the data directory | `rsync --inplace` and block snapshots keep them. |
| The machine's memory | Chosen. It covers every restart of a process, whoever led, but no restart of a machine. |

## Design

Before a member acts, it writes its Raft ID, term, vote, membership and last acknowledged position to one page of a file in `--runtime-dir`. The file's name includes the boot ID.
The next process inspects the other members, which ends a discarded timeline, compares its log with the record, and takes the old ID again.

At first it did so only if meta had had no leader for a second and too few members answered, so that a wrong record could lose data only with two more members down.
That left [a stall](../bugs/meta-stalls-after-crash-beside-joining-member.md) while the new ID replaced the old one. A loss from a wrong record still takes the other two
holders of an entry to be unreachable, since a leader that notices the missing entries steps down, and its successor resends them.

## Why it is safe

A resumed member differs from the old process only as if that had been paused and had stepped down, which Raft and the epochs tolerate. No quorum rule changes, so the model of meta still applies.

| State of the old process | After resuming |
| --- | --- |
| Term, vote and membership | Recorded before the status is published, and so before any message or witness reply |
| Acknowledged entries | The position is recorded before the acknowledgment. The log must hold it, and so every entry before it. |
| Promises | A promise clears the record, and the log's promised epoch must equal the record's. |
| Commit index | Lost. Raft needs it only to campaign with a recent membership, so the member takes every change of its log but the last for committed. |
| Acts of the new ID | It resumes only while it has not been admitted and has promised nothing, so it has done nothing. |

The one new assumption is that nobody restores the runtime directory together with the data directory within one boot. A snapshot of a machine's memory does so, but it also restores the running process, which no design survives.

## Commits in two zones

Members do not know each other's zones. But any three of five span two zones, so the leader delays acknowledgments until three members, or all voters that answer, have the entry.
Raft tolerates any delay of a message, so this cannot affect safety. With three voters, a commit now waits for the slowest, and for up to 0.8 s once when one is paused.

## Tests

| Run | Result |
| --- | --- |
| `TestRandomMetaFaults`, 600 seeds, with about ten resumptions each | All pass |
| `TestRandomFaults`, 200 seeds | All pass |
| Planted: the acknowledged position is not compared | 6 of 40 seeds fail, and the directed test |
| Planted: no acknowledgment is delayed | The directed test fails |
