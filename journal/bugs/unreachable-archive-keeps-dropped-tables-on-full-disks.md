# A stalled slot keeps dropped tables on full disks

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** With an unreachable archive or an idle logical slot, repeated imports and `TRUNCATE`s filled the disks. Imports got 53100 although the tables were empty.
- **Cause:** An import pins the GC watermark until each slot has read it, for up to `--max-snapshot-age`. The space that this holds counts toward no limit of the slot.
- **Fix:** Meta measures the indexes that only the pin keeps, and counts them toward the tenth of a disk. It invalidates just that slot, and only if three checks at one cursor
  have found it without an owner or with a new one. The slot's `problem` is no such sign, since a healthy archiver reports one during a long export.
- **Rejected:** Ignoring the pin at 80% of a disk, as the history's retention does. Every import on such a disk could then invalidate a healthy archive or subscriber.
- **Failed:** Counting only segment files missed the rows in the delta. Counting only groups with the latest capture settings missed the idle ones.
- **Test:** `TestStalledSlotsDoNotKeepDroppedTables`, which fails without the fix.
- **Cost:** A consumer that is absent or failing for 20 to 40 s after an import is invalidated if a tenth of a disk has been dropped since. Stores measure those indexes every 10 s. It needs cluster version 5.
- **Remainder:** connected-consumer-keeps-dropped-tables.md.
