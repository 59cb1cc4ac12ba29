# A move lost rows after its destination was re-formed

- **Found by** an independent tester of replication (a model).
- **Symptom.** A table kept 759 of 1,800 rows, while `admin merge` and `admin check` exited with 0.
- **Cause.** The re-formed destination had lost the first chunk, accepted the last, and recorded that it had a whole view. That transfer failed
  on the new epoch, but the next one was told to skip the view, and meta switched the owner.
- **Fix.** A move has one transfer. The source refuses a second start of the export, the destination refuses another view, a source does not
  accept "has a whole view" from an older build, and meta cancels after one failure. These change only replies, so logs replay as before.
  As an independent guard, requests have a sequence number and a running digest from cluster version 3, which the destination checks.
- **Tests.** `TestOpenMoveIsNotMergedAndAcceptsOneView`, which had asserted the defect, `TestDestinationAcceptsOnlyTheNextRequestOfATransfer`,
  `TestTransferDoesNotRelyOnAnEarlierView` and `TestFailedTransferIsNotRepeated` fail without the fix. In the model,
  `TestReuseOfAViewLosesKeysAfterEitherReformation` finds the old bug and `TestTransferAcrossReformations` passes. The script still reaches its trigger:
  meta logs the re-formation, and then cancels the move with "a group was re-formed during the transfer".
- **Fault runs.** `reform_move_destination` re-forms the destination between two chunks. With the old rule planted, it found the loss in 6 of 6 short runs
  on six stores without the balancer, in 4 of 6 with settings from the seed, and in 2 of 2 full runs.
- **Cost.** A change of the source's or meta's leader cancels a move, and the next one copies the view again. Without faults a move never reused
  a view, except an operator's move beside an open transaction. It now waits once for 2 s instead of twice for 1 s. Speed was not measured.
  A request and a move's state have two more fields.
- **Rejected.** Recording both epochs with the move, by reading: meta records an epoch before it fences the old one, so a move can record the new
  epoch and still log steps in the old.
