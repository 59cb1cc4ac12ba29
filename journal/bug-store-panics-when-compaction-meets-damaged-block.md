# A store panicked when a compaction met a damaged block

- **Found by** an independent tester of histories (a model), and by `ordex chaos` with seed 7604.
- **Symptom.** After one flipped bit in a delta table, the store ended with a panic in Pebble's `skipDueToSingleDeleteElision`.
- **Cause.** Pebble panics on a read error while it elides a `SingleDelete`, which removed prepare records and spilled intents. Its other deletions return the error.
- **Fix.** Stores write ordinary deletions. Those that an earlier release wrote can still cause the panic until a compaction has removed them; `admin erase` forces one.
- **Test.** `TestCompactionOfDeletionsSurvivesDamagedBlock` in `store/disk`.
- **Cost.** A record that is put and deleted in one memtable leaves a tombstone until it reaches the last level.
