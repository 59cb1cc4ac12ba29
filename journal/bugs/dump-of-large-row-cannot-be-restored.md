# A dump with a large row could not be restored

- **Found by:** an independent tester of backups (a model).
- **Symptom:** The restore failed with 54000 for a `float8[]` of 3.2 MB, and for a row that `ADD COLUMN ... DEFAULT` had taken above 4 MiB.
- **Cause:** `COPY` limited a line to twice the limit of an encoded row. `ADD COLUMN` does not read rows, so it cannot check their size.
- **Fix:** A line can have 32 MiB. Under `ordex.dump_mode`, which dumps and restores set, `COPY FROM` takes a row of 8 MiB, and `COPY TO` refuses a larger one. Text beyond 32 MiB, as of an array of huge numerics, also fails the dump.
- **Rejected:** Checking in `ADD COLUMN` would scan its table under a lock. Leaving out values that equal the added default fails once the default has changed.
- **Test:** `TestRowWithLongTextIsRestored`, `TestRowThatAddedColumnEnlargedIsRestored`.
- **Cost:** An unclosed CSV quote is reported after 32 MiB in place of 8 MiB. A stored row can have 8 MiB; as before the dump, an `UPDATE` must take it below 4 MiB.
