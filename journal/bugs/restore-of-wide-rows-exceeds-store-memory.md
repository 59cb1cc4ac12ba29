# Restore of wide rows exceeds store memory

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** restoring a dump whose rows `ADD COLUMN` has widened takes stores far above `--memory-limit`.
- Cause (not traced in the store): `MaxDumpedRowBytes` (internal/gateway/sql/mutation/writer.go:19) lets values of 8 times `encoding.MaxValueBytes` reach stores. Any role with INSERT can set `ordex.dump_mode`.
- **Failed attempts:** The settings of Pebble tried for [small stores](wide-rows-exceed-limit-of-small-store.md) gave 309 MiB against 421, one run each, with a limit of 256.
  Refusing a value above 1/64 of the limit was written and dropped: dumps that restore today would fail.
- **Fix:** [Chunks, a budget and a row limit](../decisions/wide-rows.md).
- **Test:** `TestDumpedRowsNeedAMemoryLimitThatHoldsThem` in testing/memorylimit.
