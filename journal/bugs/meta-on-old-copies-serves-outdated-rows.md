# Meta on old copies of its directories served outdated rows

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Four meta directories were restored from a disk snapshot, and everything restarted. Acknowledged rows vanished, and returned as new commits
  reused their timestamps. `admin recover` found nothing to recover.
- **Cause:** A new leader looked only for the timestamp of a later recovery, and stores saved one only when a group was dropped.
- **Fix:** A store saves the timestamp of every heartbeat's reply, and sends it when it registers. A leader that is behind any store serves nothing, and
  `admin recover` treats that as meta's loss.
- **Rejected:** The newest timestamp of the replicas: a restarted one applies its log only once meta has re-formed its group.
- **Test:** `TestMetaOnOldCopiesOfItsDirectoriesWaitsForARecovery`.
- **Cost:** Each store replaces a small file once a second while timestamps advance. A copy from the last second before all stores stopped is not noticed.
