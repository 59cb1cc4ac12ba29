# A published escrow update had an outdated timestamp

- **Found by:** The developer of the fix for [omitted concurrent updates](published-escrow-update-omits-concurrent-updates.md) (a model), as what it leaves.
- **Symptom:** A slot showed the years 2001, 2000 and 2002 where the row had 2001, 2001 and 2002.
- **Cause:** The decoder derives an escrow update's row from the committed one, in which a later update of the transaction has replaced the timestamp. No record of the commit had the previous value.
- **Fix:** In a published table, the later update also reserves a read of that column, so the value stays until the commit, and its event has the value.
- **First attempt:** That alone gave 587 false deadlocks in 5,542 transactions, since a waiter named every holder, and overlapping assignments could starve it. It now names those that exclude it, and new ones yield to it.
- **Rejected:** An ordinary lock for the later update: two such transactions would deadlock. A fold that adds its base row to the change record: an ordinary write after the updates leaves no fold.
- **Test:** `TestEscrowUpdateArrivesWithTimestampThatALaterOneReplaces`, `TestLaterAssignmentsOfPublishedRowDoNotDeadlock`, `TestLaterAssignmentOfPublishedRowPassesAStreamOfOthers`.
- **Cost:** From that later update to its commit, such a transaction takes turns with the others that set the column. Two that set two columns in opposite orders can deadlock.
