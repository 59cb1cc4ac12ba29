# A connected consumer that confirms nothing keeps dropped tables

- **Found by:** The developer of the limit for stalled slots (a model), as what it leaves.
- **Symptom:** After an import, a slot whose session lives but never confirms keeps dropped tables for up to `--max-snapshot-age`. So would an archiver whose write never returns.
- **Cause:** Meta cannot tell that consumer from one that is reading a large import: both keep their claim and their cursor.
  A consumer in the middle of an import also pinned that snapshot itself, which hid the dropped tables from the limit.
- **Fix:** The owner of a logical slot reports whether it is reading, and how many records it has decoded. Records after an unconfirmed import do not count. One that does not read is treated as absent,
  and one without progress for twelve checks as stalled. The read of an import relies on the slot's pin alone.
- **Rejected:** Three checks for a reader too. Some consumers confirm only once a minute.
- **Test:** `TestOnlyConsumersThatProgressKeepDroppedTables`. `TestStalledSlotsDoNotKeepDroppedTables` now expects the invalidation of its unread temporary slot, which it had required to stay valid.
- **Cost:** A consumer that is blocked, or does not confirm an import, for two minutes is invalidated if a tenth of a disk has been dropped since. An archiver that keeps its claim is still exempt.
