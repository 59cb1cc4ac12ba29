# `admin upgrade` failed for 15 s after a gateway was killed

- **Found by** an independent tester (a model).
- **Symptom.** The command said that the gateway does not answer, even after its restart.
- **Cause.** Meta asked every gateway whose pin had not expired, and a restarted gateway has a new ID.
- **Fix.** A gateway whose connection has closed gets 5 s from its last heartbeat to reconnect, as under a new leader. The upgrade waits for that, and then leaves it out. A paused gateway still fails the upgrade.
- **Test.** `TestUpgradeIgnoresAGatewayThatHasExited` in `meta`.
- **Cost.** The command can take 5 s longer.
