# A move lost commits after a power loss and the rollback of one disk

- **Found by** an independent tester of epochs (a model).
- **Symptom.** 70 to 74 of about 510 acknowledged inserts were missing.
- **Cause.** [The source lost the start of the export](move-loses-commits-after-source-is-reformed.md), here because one follower had deferred
  its sync and the other was rolled back.
- **Fix, tests and cost.** The same. The script still reaches its trigger: in two of its four rounds the source had lost the start, and meta
  cancelled the move with "an earlier transfer has copied another view". The old build lost rows in four of six.
