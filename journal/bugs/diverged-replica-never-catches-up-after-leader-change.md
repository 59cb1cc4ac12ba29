# A diverged replica never caught up after a change of leader

**Found by** an independent tester of epochs (a model). The group stayed under-replicated, and the store used a quarter of a core.

**Cause.** The admitting leader skipped the divergence check for a position below its log, and relied on its snapshot. The next leader had a longer log and sent
appends. Raft answers a probe below the commit index with that index, without comparing terms, and then rejected every append.

**Fix.** A replica whose state is of an earlier epoch checks the leader's probes itself. One that continues its state verifies it. One that lies before its
applied position, or contradicts it, shows the divergence, and Raft never sees it. A store then asks for a snapshot, and a member of meta for another admission.

**Tests.** `TestDivergedReplicaCatchesUpAfterALeaderChange`, which without the fix did not end within 100 s, and the model `TestRepairKeepsTwoCopiesAndFinishes`.

**Cost.** One comparison per append.
