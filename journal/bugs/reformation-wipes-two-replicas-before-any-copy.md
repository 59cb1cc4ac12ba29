# A re-formation wiped two complete replicas before any copy existed

**Found by** an independent tester of epochs (a model). A follower missed one entry that no commit needed, the group was re-formed from it
while the other two stores were paused, and it restarted after their return. Both wiped their replicas. The follower then lost its disk, and with it all 40,000 rows.

**Cause.** A diverged replica wiped itself at admission. And the source was the replica with the highest last position, so the
first entry of an epoch that never committed outranked two longer logs.

**Fix.**
- A diverged replica of a store keeps its state and log, ignores appends, and asks for a snapshot, which replaces the state atomically.
- It refuses a snapshot that precedes its log, which would drop committed entries until later appends brought them back. A leader that has
  restarted may have applied that little, so it first applies through the epoch's first entry.
- Meta prefers a longer log of an earlier epoch if nobody has applied a later term. It learns this through `Inspect`, which d01c3c0 answers too.
- A replica of d01c3c0 still wipes itself, so a leader that has not committed admits only as many of them as its quorum needs.

Meta's members still start empty, after saving `checkpoint.abandoned-*`. They diverge only if several disks were rolled back.

**Tests.** `TestDivergedReplicasSurviveTheLossOfTheirSource`, `TestSourceThatCannotCommitReplacesDivergedReplicas`,
`TestLeaderAdmitsOneWipingReplicaBeforeItCommits`, and the model `TestRepairKeepsTwoCopiesAndFinishes`, which finds the old rule's violation in five steps.
The script kept all rows in clusters that ran d01c3c0 except on meta, on the source, on the other two stores, or on all three stores. With only the source
upgraded, one old replica was wiped in two of three runs, and none in the third.

**Cost.** A diverged replica needs space for its old and its new state during the copy, and always gets a snapshot, even if the leader's log is
complete. At its reserve it is removed and copied again, once two other replicas are healthy. `JoinRequest` has one more field, which d01c3c0 ignores.

**What failed.** The first rule for the source switched to any older log that the newest one lacked. The model showed that this can choose the unapplied
first entry of another dead epoch, so the candidate must have applied an entry of its own epoch.

**The script no longer reaches divergence** on a cluster of this build alone: the return of the two stores re-forms the group, and their longer log wins. A variant first
lets one copy finish, so that the new epoch commits, and kills the new stores. Both old stores then diverge, and the source loses its disk before either has a snapshot.
Three of five runs reached that state, and kept all 16,000 rows; the other two stopped at the check that no snapshot had finished. A build that wipes at admission gave 58000 in its one run.
