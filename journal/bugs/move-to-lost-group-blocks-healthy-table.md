# A move to a lost group kept a healthy range frozen

- **Found by** an independent tester of operations (a model).
- **Symptom.** Writes to a table on healthy stores waited or failed for 90 s after the destination of its move had died.
- **Cause.** Three transfers tried the destination for 30 s each, and only the cancellation after them unfroze the range.
- **Fix.** A move has one transfer, a request after the freeze has 10 s, and a move to a lost group is cancelled before its transfer. The finish
  is repeated at the source without waiting for the destination.
- **Tests.** `TestFrozenTransferGivesUpItsDestinationEarly`, `TestMoveToALostGroupIsCancelled` and `TestSourceIsUnfrozenAfterAnElectionWhileTheDestinationHangs`.
- **Cost.** A destination that takes no write for 10 s after the freeze cancels the move, which then copies its view again.
