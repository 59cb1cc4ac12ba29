# A read that was queued at a store never timed out

- **Found by** an independent tester who scripted the unconfirmed leads (a model).
- **Symptom.** With blocked disks and `--hedge-delay=1m`, a read ignored `--unavailable-timeout` while its store answered other reads from memory.
- **Cause.** Only the silence of a whole connection failed a request.
- **Fix.** After 1.5 times the timeout, the request is repeated at a replica that it has not tried. It fails with 58000 if there is none, or after that time again.
  It stays in the first store's queue, so that an overload does not send it to the end of one queue after the other.
  The factor keeps the tested rule that a busy store is not asked twice within the timeout.
- **Tests.** `TestReads/QueuedRequestTimesOut` in `gateway/kv/read`, and `TestQueuedRequestIsReportedOnceForEachTimeout` in `gateway/kv/dispatch`.
- **Cost.** A request that no replica answers in 22 to 45 s, by default, now fails, also if only load delays it.
