# Open escrow updates exceeded the memory of stores

- **Found by:** An independent tester of the core (a model).
- **Symptom:** 200 open transactions with 33 escrow updates of rows of 31 kB took stores of 128 MiB to between 320 and 580 MiB.
- **Cause:** Each replica keeps such a row in memory, and the leader a second copy. The only limit was that of one transaction.
- **Fix:** A store counts the rows that it has granted reservations for. Above the limit of its locks, updates of further rows take ordinary locks, whose writes
  can spill. The same transactions now peak at 114 MiB.
- **Test:** `TestRowGetsNoReservationWhileOthersFillTheMemory` in `store/locktable`.
- **Cost:** While that memory is full, the writers of other rows take turns.
