# Release 0.4 drops the new options of publications and sequences

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Release 0.4 restored a backup of cluster version 5 without an error. A publication with a column list and `publish_new_columns` then had all columns, and a sequence with `read_only` gave values.
  A standby of 0.4 also lists all columns of that publication.
- **Cause:** That release ignores unknown fields, and such a publication stores only `omitted_columns`. [Tables have a new descriptor version](standby-of-previous-release-drops-new-table-properties.md), but other objects did not.
- **Fix:** These objects have descriptor version 130, which a restore of 0.4 refuses. An archive has them without `is_object`, so a standby of 0.4 decodes them as tables, and stops
  following before it stores them. It continues after its upgrade. A standby or a restore of this release refuses them below cluster version 5.
- **Failed:** Descriptor version 130 alone. A standby of 0.4 stores an object without decoding it, and its gateways then refused every connection.
- **Rejected:** A current column list beside `omitted_columns`, which does nothing for a sequence.
- **Test:** `TestRestoreOfVersion4RefusesNewObjectProperties` and `TestStandbyOfVersion4WaitsAtNewObjectProperties`.
- **Cost:** Release 0.4 restores no table from a backup that has such an object, and its standby lags until `admin upgrade`.
