# A seed script fails after a gateway's crash

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** For 15 s after a gateway's crash, `TRUNCATE ... RESTART IDENTITY` and `setval` to the maximum give 40001.
- **Cause:** The silent gateway counted as a user for longer than the `setval` waited.
- **Fix:** [Meta orders a reset with the users of its sequence](sequence-resync-misses-commit-in-flight.md), so a silent gateway is ignored. At cluster version 2 the `setval` waits until meta forgets the gateway.
- **Test:** `TestUserOfPausedGatewayFailsAfterRestartOfItsSequence`, `TestSetvalAtVersion2WaitsUntilCrashedGatewayIsForgotten`.
- **Cost:** At cluster version 2 the script holds its locks for up to 20 s, or `lock_timeout`.
