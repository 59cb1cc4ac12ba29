# A connected consumer that confirms nothing keeps dropped tables

- **Found by:** The developer of the limit for stalled slots (a model), as what it leaves.
- **Symptom:** After an import, a slot whose session lives but never confirms keeps dropped tables for up to `--max-snapshot-age`. So would an archiver whose write never returns.
- **Cause:** Meta cannot tell that consumer from one that is reading a large import: both keep their claim and their cursor.
- **Open:** The limit exempts both, since it must not invalidate the second.
- **Left to try:** Consumers report the bytes that they have read of a publication, and a slot counts as stalled after minutes in which neither those nor its cursor rise.
- **Test:** `connected_consumer_keeps_dropped_tables.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
