# `admin check` took dropped ranges for empty ones

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After its snapshot had expired and the table was rewritten, the check reported a sound index as wrong.
- **Cause:** Failed spans were routed again by a view that no longer had their ranges.
- **Fix:** The check reports its ranges as unchecked once the watermark has passed its snapshot.
- **Test:** `TestCheckDoesNotTakeTheRangesOfAnExpiredSnapshotForEmpty` in `tools/admin`.
- **Cost:** None.
