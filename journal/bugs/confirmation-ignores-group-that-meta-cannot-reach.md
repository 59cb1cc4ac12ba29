# A confirmation ignored a group that meta could not reach yet

- **Found by:** One failure of `TestRecoveryNeedsAConfirmationForASingleReplicaAfterLostMoves`, which a developer (a model) ran under load.
- **Symptom:** Three of six reported groups, all on stores that had just restarted, stayed closed. After a minute, `admin recover` asked for another run.
- **Cause:** Meta inspects each group again, and took one without an answer for one that has no loss. That its connections were in their redial backoff is inferred, since the run kept no logs.
- **Fix:** The request is retried until a replica of each reported group answers.
- **Test:** `TestConfirmationNeedsTheReportedSurvivor`, which fails without the fix. The test that found it failed 12 of 30 runs under load before the fix, and none of 24 after it.
- **Cost:** If a reported survivor stays down, the command fails after its timeout, and recovers no other group until it is run again.
