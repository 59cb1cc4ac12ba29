# A standby of release 0.4 drops the new properties of tables

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A standby of 0.4 followed a primary of cluster version 5. After its own upgrade and promotion, a table lacked its `PRIMARY KEY ... INCLUDE` and `read_only`.
- **Cause:** That release decodes and encodes each descriptor, which drops unknown fields, and the archive's format has not changed.
- **Fix:** Such a table has descriptor version 9, at which 0.4 stops following with an error. It continues after its upgrade. So that no gateway of 0.4 meets that version in its
  own cluster, `INCLUDE` is stored only from cluster version 5 on, and a standby or a restore below it refuses the table.
- **Test:** `TestStandbyOfVersion4WaitsAtNewTableProperties`, which fails without the fix, and `TestPrimaryKeyWithIncludeStaysReadableByVersion4`.
- **Cost:** Such a standby lags until its `admin upgrade`. Before that command, a primary key omits its `INCLUDE` list, as in 0.4.
