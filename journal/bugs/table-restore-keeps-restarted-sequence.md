# A restored table used a sequence that was behind its rows

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After `RESTART IDENTITY` and `restore --table`, new rows repeated restored IDs.
- **Cause.** The restore reused an existing sequence by its name alone.
- **Fix.** Its commit advances that sequence to the backup's position, as an import does. A refusal would have blocked the recovery.
- **Test.** `TestRestoredTableAdvancesRestartedSequence`.
- **Cost.** Gateways discard their reserved values of such a sequence, which leaves a gap.
