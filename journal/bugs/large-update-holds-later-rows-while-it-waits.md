# A large UPDATE held later rows while it waited

- **Found by:** An independent tester of the core (a model).
- **Symptom:** An `UPDATE` of 3,000 rows of 2 kB waited for row 3, whose holder then got 55P03 for a later row with `NOWAIT`.
- **Cause:** A flush that keeps its rows through a restart was exempt from [locking in order after a refusal](waiting-statement-holds-index-entries-and-later-rows.md).
- **Fix:** Its primary keys take that path too. A conflict that it meets there counts as a skipped row, so the restart still keeps the other rows.
- **Test:** `TestWaitingStatementHoldsNoIndexEntryOrLaterRow` in `sql/transaction`.
- **Cost:** Such a flush sends its rows twice if it is blocked (not timed).
