# An ordinary waiter caused a false deadlock of an escrow update

- **Found by:** An independent tester of the core (a model).
- **Symptom:** An escrow update waited for the one holder that excluded it. Another holder of the row waited for that update's transaction. Once an ordinary update waited for the row too, one of them got 40P01.
- **Cause:** Meta keeps one list of holders for each key, and the escrow update waits in the mode of an ordinary one. So it got edges to the holders that the other waiter had reported.
- **Fix:** An escrow holder is an edge only for the waiters whose last report names it, unless that report has the most holders that fit.
- **Test:** `TestEscrowHolderBlocksOnlyTheWaitersThatNameIt` in `meta/lockqueue`, which failed without the fix.
- **Cost:** A deadlock through an escrow holder that a waiter has not named yet is found at that waiter's next report, up to 0.9 s later.
