# A dump with a large row could not be restored (partly fixed)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** The restore failed with 54000 for a `float8[]` of 3.2 MB, and for a row that `ADD COLUMN ... DEFAULT` had taken above 4 MiB.
- **Cause:** `COPY` limited a line to twice the limit of an encoded row. `ADD COLUMN` does not read rows, so it cannot check their size.
- **Fix:** A line can have 32 MiB. The added default remains open: refusing it would make every such `ADD COLUMN` scan its table, and accepting the row would lift the limit of a stored row. Text beyond 32 MiB, as of an array of huge numerics, fails the dump.
- **Test:** `TestRowWithLongTextIsRestored`.
- **Cost:** An unclosed CSV quote is reported after 32 MiB in place of 8 MiB.
