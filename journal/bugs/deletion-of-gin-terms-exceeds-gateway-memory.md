# Concurrent writes of rows with very many GIN terms exceeded the memory limit

- **Found by:** An independent tester of transactions and memory (a model). Release 0.4 has it too.
- **Symptom:** 60 sessions that each delete a row with 100,000 terms took a gateway with a limit of 128 MiB to 676 MiB. 40 inserts of 200,000 terms took it to 558 MiB.
- **Cause:** The extracted terms of a row, up to 16 MiB, were not charged. Its buffered entries were charged only after the whole row, or from 8 MiB of inserted keys on.
- **Fix:** The terms are counted first. Above 256 KiB, one reservation covers them and all their entries, and what is unused returns after the row.
  It raises the transaction's reservation to at most 3/8 of the pool, so an estimate above the pool does not refuse a row that fits.
- **Tried:** Reserving the entries of an update only once the changed terms are known. The statement then already holds memory and waits only a second:
  one of 20 concurrent updates of 20,000 terms got 53000, although all had fitted.
- **Measured:** Those 40 inserts peak at 71 MiB, and 8 succeed instead of 7. Alone, rows of 200,000, 280,000 and 400,000 terms have the same outcomes as before.
- **Test:** `TestManyTermsAreReservedBeforeTheirEntries`, and `TestEstimateOfTermsDoesNotRefuseRowThatFits` for the bound.
- **Cost:** Terms above 64 KiB are generated twice. The estimate includes repeated terms, so a write can wait or get 53000 in a full pool sooner than before. [An update reserves less](gin-estimate-refuses-concurrent-updates.md).
