# A long split point broke its table

- **Found by:** An independent tester of storage (a model).
- **Symptom:** With a split point of 40,000 bytes, scans failed with XX000.
- **Cause:** Its length was not checked, and stores refuse such a range bound.
- **Fix:** A split point above the 4 KiB of a key gives 54000.
- **Test:** `ddl/ddl_test.go`.
- **Cost:** None. A table that already has such a range must be created again.
