# A stalled slot keeps deleted rows on full disks

- **Found by:** A developer (a model), from the lead of an independent tester (a model).
- **Symptom:** With an idle logical slot, tables of 30 MB were imported and emptied with `DELETE`, on disks of 300 MiB. The ninth import got 53100. Without the slot, all 14 succeeded.
- **Cause:** The first import pins the GC watermark. The change log has only the keys of deleted rows, and [the limit](unreachable-archive-keeps-dropped-tables-on-full-disks.md) added only dropped indexes.
- **Fix:** While a disk is 80% full, meta also asks the stores how much of each index's files is deleted, and counts that toward the tenth of a stalled slot. All 14 imports then succeeded.
- **Rejected:** Invalidating every stalled slot on such a disk, even if that frees nothing.
- **Test:** `TestStalledSlotDoesNotKeepDeletedRowsOnNearlyFullDisks`.
- **Cost:** In that state, one replica of each group scans its delta every 10 s for each stalled slot. The estimate includes rows that were deleted before the import, or that the retention keeps.
