# Restore of wide rows exceeds store memory

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** restoring a dump whose rows `ADD COLUMN` has widened takes stores far above `--memory-limit`.
- Cause (not traced in the store): `MaxDumpedRowBytes` (internal/gateway/sql/mutation/writer.go:19) lets values of 8 times `encoding.MaxValueBytes` reach stores. Any role with INSERT can set `ordex.dump_mode`.
- **Open:** The settings of Pebble tried for [small stores](bug-wide-rows-exceed-limit-of-small-store.md) gave 309 MiB against 421, one run each, with a limit of 256.
  Refusing a value above 1/64 of the limit was written and dropped: dumps that restore today would fail.
- **Cost:** None, since nothing changed.
- **Test:** `restore_of_wide_rows_exceeds_store_memory.py` in testing/knownbugs, an expected failure.
