# A restore after the loss of a group stalled the archive

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** After a group was lost, its table was restored under another name, and then dropped. Archiving and garbage collection stood still, for up to `--max-snapshot-age`.
- **Cause:** A cycle. The archiver waited for the lost group. The restore pinned the GC watermark until the archiver had read it. The group is dropped, which invalidates the slot, only
  once the watermark has passed the `DROP TABLE`.
- **Fix:** A slot pins nothing if it waits for a lost group whose tables have all been dropped. While one remains, the group may return, so the pin stays.
- **Test:** `TestSlotThatWaitsForAnAbandonedGroupPinsNothing`. It uses a new parameter, so only the tester's script was seen to fail without the fix.
- **Cost:** While a group is lost, each garbage collection scans the range map.
