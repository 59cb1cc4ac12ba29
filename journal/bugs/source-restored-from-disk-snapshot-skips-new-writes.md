# A migration skipped the writes of a restored source

- **Found by:** An independent tester of migration (a model).
- **Symptom:** After the source returned to a snapshot of its disk, `cutover` succeeded without its new rows.
- **Cause:** The stream began at the applied position, which in the new history stood for other transactions.
- **Fix:** The state records the position and time of the last transaction. A stream begins at the slot's confirmed position, and must repeat that transaction as the last before the applied position. A WAL that ends before that position is refused at once.
- **Rejected:** Comparing only with the end of the WAL: the new history may have overtaken the old one.
- **Test:** `TestSourceWithOtherHistoryIsRefused`, and `TestMigrationOfVersion4IsResumed` for the added columns.
- **Cost:** A new stream receives the unconfirmed transactions again, usually those of a second.
