# admin split failed beside an index build

- **Found by:** The simulation, in one of 300 seeds of `TestSingleShortFaultsAndCrashesCauseNoErrorInAnyWorkload`.
- **Symptom:** During `CREATE INDEX`, `admin split` of the table failed with "the index stays at 1 of 7 ranges, which are merged as fast as they are split".
- **Cause:** Meta changes no range of an index that a job is building, but the command took all indexes of the table. `scatter` and `merge` did too, and would have waited for up to a minute.
- **Fix:** All three omit such an index, as if they had run before its creation.
- **Test:** `TestLayoutOmitsAnIndexThatIsBeingBuilt` in `tools/admin`.
- **Cost:** One call to meta for each command.
