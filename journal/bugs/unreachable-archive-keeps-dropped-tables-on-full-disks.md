# A stalled slot keeps dropped tables on full disks

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** With an unreachable archive or an idle logical slot, repeated imports and `TRUNCATE`s filled the disks. Imports got 53100 although the tables were empty.
- **Cause:** An import pins the GC watermark until each slot has read it, for up to `--max-snapshot-age`. The space that this holds counts toward no limit of the slot.
- **Open:** No change was attempted.
- **Rejected:** Ignoring the pin at 80% of a disk, as the history's retention does. Every import on such a disk could then invalidate a healthy archive or subscriber.
- **Left to try:** Stores report the bytes of dropped indexes, and those above the pin count toward the slot's tenth of a disk.
- **Test:** `unreachable_archive_keeps_dropped_tables_on_full_disks.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
