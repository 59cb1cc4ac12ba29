# A standby of release 0.4 drops the new properties of tables

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A standby of 0.4 followed a primary of cluster version 5. After its own upgrade and promotion, a table lacked its `PRIMARY KEY ... INCLUDE` and `read_only`.
- **Cause:** That release decodes and encodes each descriptor, which drops unknown fields, and the archive's format has not changed.
- **Open:** No change was attempted. Upgrading the standby first avoids it.
- **Left to try:** Descriptor version 9 for such a table, at which 0.4 stops following with an error. That needs two more checks, or it would lock out gateways of 0.4: `INCLUDE` is stored
  at cluster version 4 too, and a standby's new gateways would commit the descriptor before its `admin upgrade`.
- **Test:** `standby_of_previous_release_drops_new_table_properties.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
