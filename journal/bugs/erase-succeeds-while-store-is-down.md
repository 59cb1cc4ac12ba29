# Erasure succeeded while a store was down

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A store that was down for longer than `--repair-delay` returned to service with deleted values in its log.
- **Cause.** `admin erase` called only the stores that had a replica.
- **Fix.** It calls every store that is neither removed nor replaced.
- **Test.** `TestEraseFailsWhileAStoreWithoutReplicasIsDown` in `tools/admin`.
- **Cost.** A lost store must be decommissioned before an erasure can succeed.
