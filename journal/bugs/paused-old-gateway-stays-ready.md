# A gateway of an earlier release stays ready after it has missed the upgrade

- **Found by:** An independent tester of upgrades (a model), as a lead. Gateways of 0.3 and 0.4 confirmed it.
- **Symptom:** A gateway that was paused during `admin upgrade` answered `/ready` with 200 for the 20 s that were observed, while every statement timed out.
- **Cause:** Meta cannot tell it from a crashed one, and [refuses it afterward](paused-old-gateway-serves-after-upgrade.md). The old binary treats that as an outage of meta.
- **Open:** Its readiness is decided in released code, which nothing reaches after the refused handshake. No fix was attempted.
- **Left to try:** Let `admin upgrade` wait while a forgotten gateway's address still accepts connections.
- **Test:** `paused_old_gateway_stays_ready.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
