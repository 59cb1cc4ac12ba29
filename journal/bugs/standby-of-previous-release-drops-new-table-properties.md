# A standby of release 0.4 drops the new properties of tables

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A standby of 0.4 followed a primary of cluster version 5. After its own upgrade and promotion, a table lacked its `PRIMARY KEY ... INCLUDE` and `read_only`.
- **Cause:** That release decodes and encodes each descriptor, which drops unknown fields, and the archive's format has not changed.
- **Open:** Nothing was tried. Upgrading the standby first avoids it.
- **Left to try:** A new magic number for the log files and base backups that have such a descriptor. 0.4 would report them as damaged, and follow again once it is upgraded. For all
  files, that would stop every standby whose primary is upgraded first.
- **Test:** `standby_of_previous_release_drops_new_table_properties.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
