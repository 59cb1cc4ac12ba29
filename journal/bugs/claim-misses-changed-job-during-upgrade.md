# SKIP LOCKED missed a changed job during a rolling upgrade

- **Found by:** An independent tester of [the fix for changed jobs](restarting-claim-hides-changed-job.md) (a model), with random claims in a cluster of both builds. It is a regression of that fix.
- **Symptom:** With a new gateway and a store of 0.4, a claim that had waited or was slow omitted each free row that had been updated since it began, even if its result was then short.
- **Cause:** Such a claim has the store skip changed rows, and restarts if the store reports one. A store of 0.4 does not report them.
- **Fix:** Below cluster version 5, every such claim locks the changed rows and restarts, as in 0.4.
- **Result:** 44 of 176 random claims were short before, and none now.
- **Test:** `TestClaimReturnsAChangedJobFromAStoreOfVersion4` in testing/upgrade, which fails without the fix.
- **Cost:** Until `admin upgrade`, a restarted claim can still [hide a changed job](repeated-claim-hides-jobs.md), as in 0.4.
