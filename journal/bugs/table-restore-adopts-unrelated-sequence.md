# The restore of a table adopted an unrelated sequence

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** A serial column got a descending sequence with the name of its own, and repeated its IDs.
- **Cause:** The fix for tables that share a sequence compared only names.
- **Fix:** A sequence is reused only if another table of the backup shares it, and it has the same increment, bounds and cycle flag. The restore then warns. Otherwise it fails with 42P07.
- **Test:** `TestTableRestoreRefusesUnrelatedSequence`.
- **Cost:** None.
