# A read of changes failed after a large transaction

- **Found by:** An independent tester of backups (a model).
- **Symptom:** While healthy stores resolved 1.5 million rows, the archiver failed with "no replica of group N answered".
- **Cause:** A replica answers only once it has resolved the commit, and each call that timed out counted toward `--unavailable-timeout`.
- **Fix:** That limit applies only once the calls to half of the replicas have failed in another way, as those to a dead or silent store do. Otherwise the read waits for up to 10 minutes.
- **Test:** `TestSlowReplicasAreNotUnavailable`
- **Cost:** A store that answers pings but never resolves is reported after 10 minutes.
