# A gateway of an earlier release stays ready after it has missed the upgrade

- **Found by:** An independent tester of upgrades (a model), as a lead. Gateways of 0.3 and 0.4 confirmed it.
- **Symptom:** A gateway that was paused during `admin upgrade` answered `/ready` with 200 for the 20 s that were observed, while every statement timed out.
- **Cause:** Meta forgot it after 15 s, and [refuses it afterward](paused-old-gateway-serves-after-upgrade.md). The old binary treats that as an outage of meta.
- **Fix:** `admin upgrade` fails while an older build has a connection to meta's leader, and does not answer on it. A paused process keeps its connections, unlike one that has exited.
- **Open:** A gateway that is paused before the leader's process starts, or cut off until its connections close, leaves no trace. Its readiness is decided in released code,
  which has no path from a refused handshake to an exit or to `/ready`.
- **Left to try:** Record the gateways in meta's state, and require an operator to remove one that crashed. That would fail upgrades that work today.
- **Test:** `TestUpgradeWaitsForEveryNodeAndThenRefusesOldBuilds`, which was seen to fail without the fix. The rest is `paused_old_gateway_stays_ready.py` in testing/knownbugs, an expected failure.
- **Cost:** After the machine of an old process has failed, the upgrade fails until TCP has closed its connection.
