# Erasure left deleted keys as the bounds of extents

- **Found by** an independent tester of storage (a model).
- **Symptom.** After moves, a `DELETE` and `admin erase`, whole deleted keys were in the stores' deltas.
- **Cause.** Moves and merges make keys the bounds of extents, and later merges keep those. A test showed a second cause: Pebble moves a single table
  to the last level without rewriting it, so the keys of its tombstones survived the purge.
- **Fix.** Erasure shrinks each extent to the keys of its file, unless its bound is an index ID or a prefix of a live key. The purge deletes a key at each end of the key space,
  which makes its compaction rewrite every table.
- **Tests.** `TestEraseLeavesOnlyBoundsThatComeFromLiveKeys` in `store/merger`, and `TestPurgeRemovesTheKeysOfTombstonesDuringALoad` in `store/disk`.
- **Cost.** Erasure rewrites the whole delta. Later rows between two shrunk extents start a small file.
