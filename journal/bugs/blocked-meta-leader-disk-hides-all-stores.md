# A blocked disk on meta's leader hid all stores from its successor

- **Found by** an independent tester of replication (a model).
- **Symptom.** The status showed no live store, and a crashed store was not replaced.
- **Cause.** The old leader never learned that it was deposed, and answered heartbeats from memory. A client looked for another leader only after a failed or overdue call.
- **Fix.** A stalled leader says so in its replies. The client keeps using it, and asks the members whether one leads in a higher term.
- **Tests.** `TestHeartbeatsLeaveALeaderWhoseDiskBlocks` fails without the fix. `TestStalledLeaderWithoutASuccessorServesSnapshots` guards against the rejected design.
- **Cost.** One field in two replies. While the leader is stalled, each process polls the members once a second.
- **Rejected,** by reading: refusing calls while stalled. If all of meta's disks stalled, gateways would drop the one member that still serves snapshots.
