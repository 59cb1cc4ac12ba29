# A paused gateway of an old build kept serving after the upgrade

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A gateway of d01c3c0 that was paused for 18 s during `admin upgrade` committed writes at cluster version 3.
- **Cause.** Meta had forgotten it, and only a handshake compared versions, so its open connections stayed usable.
- **Fix.** A node that learns of a higher cluster version closes its connections to builds that lack it.
- **Test.** `TestUpgradeDisconnectsOlderBuilds` in `base/transport`.
- **Cost.** None. Such a gateway answers 58000 until it is replaced.
