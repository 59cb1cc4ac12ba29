# Release 0.4 drops the new options of publications and sequences

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Release 0.4 restored a backup of cluster version 5 without an error. A publication with a column list and `publish_new_columns` then had all columns, and a sequence with `read_only` gave values.
  A standby of 0.4 also lists all columns of that publication.
- **Cause:** That release ignores unknown fields, and such a publication stores only `omitted_columns`. [Tables have a new descriptor version](standby-of-previous-release-drops-new-table-properties.md), but other objects do not.
- **Failed:** Descriptor version 130 for these objects. A standby of 0.4 stores an object without decoding it, and its gateways then refused every connection.
- **Open.** Left to try: that version only in the manifest of a backup that is not continuous, or a current column list beside `omitted_columns`.
- **Test:** `previous_release_restores_publication_with_all_columns.py` in testing/knownbugs, an expected failure.
