# A waiting statement held index entries and later rows

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** The `COMMIT` of a transaction that had updated one row waited for an autocommit `UPDATE`, which waited for a third
  transaction. A `COPY` deadlocked with the writer of one row, and with inserts in the same order. A sorted upsert blocked its later rows
  while it waited, and took many seconds beside writers that lock in the same order.
- **Cause:** A statement that prepares directly sent all groups their writes at once, and kept the accepted ones while another was blocked.
  Those included entries of non-unique indexes, which the holder of their row writes without a lock. Only queries with `FOR UPDATE` locked
  in the order of their rows.
- **Fix:** A blocked flush is undone, locks its keys in order, and is sent again. `COPY` and inserts with `ORDER BY` use the order of their
  rows. Other writes keep the order of keys, which spares them deadlocks. Beyond 16,384 locks the flush is sent index by index, with the
  unlocked entries last. A flush takes its sequence when it starts to send, since it may need several.
- **Rejected:** The order of rows for every insert. An independent tester ran 24 upserts of the same 20 keys in random orders. They restarted
  each other to end deadlocks, and 19 ran into a timeout of 20 s. Sorted upserts beside updates stalled in the same way, so the victim of
  a deadlock goes on in the order of its keys.
- **Test:** `TestWaitingStatementHoldsNoIndexEntryOrLaterRow` in `sql/transaction`.
- **Cost:** A blocked flush of several requests adds an undo, and sends its writes twice. A locking query that is not deferred makes no lock
  calls unless it is blocked. Neither was timed.
