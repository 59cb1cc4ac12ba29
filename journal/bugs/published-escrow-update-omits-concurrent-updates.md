# A published escrow update omits concurrent updates

- **Found by:** The developer of the fixes to logical replication (a model), as what they leave.
- **Symptom:** A slot showed the values 90, 99 and 89 where the row had 90, 89 and 89.
- **Cause:** The event has the row as its statement saw it. Only an escrow update that was the last write of its row got the committed value.
- **Fix:** The event also has the transaction's total on the row, and an ordinary write after it logs the row that it finds. The decoder derives each value from that row
  or the committed one. An ordinary lock for the second update was not built: two such transactions would deadlock.
- **Test:** `TestEscrowUpdateArrivesWithCommittedValue`.
- **Cost:** About 30 bytes in each such event, and one more event for each later write of the row.
