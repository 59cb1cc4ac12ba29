# A store panicked when a compaction met a damaged block

- **Found by** an independent tester of histories (a model), and by `ordex chaos` with seed 7604.
- **Symptom.** After one flipped bit in a delta table, the store ended with a panic in Pebble's `skipDueToSingleDeleteElision`.
- **Cause.** Pebble panics on a read error while it elides a `SingleDelete`, which removed prepare records and spilled intents. Its other deletions return the error.
- **Fix.** Stores write ordinary deletions. Those that an earlier release wrote can still cause the panic until a compaction has removed them; `admin erase` forces one.
- **Test.** `TestCompactionOfDeletionsSurvivesDamagedBlock` in `store/disk`, which panics with `SingleDelete`.
- **Cost.** A record that is put and deleted in one memtable leaves a tombstone until it reaches the last level.
  Old and new builds ran alternately on a shared, overloaded machine, with this change and those of erasure together. 4,000 single inserts took 29.6, 21.4 and 24.2 s
  before, and 23.1, 23.9 and 20.0 s after. An insert of 500,000 rows with `admin check` took 5.4, 3.9 and 3.9 s, and 3.6, 3.4 and 3.0 s. The noise exceeds any difference.
