# A `NOT NULL` of one partition is omitted without a finding

- **Found by:** An independent tester of recent fixes (a model). Release 0.4 has it too.
- **Symptom:** `check` names no `NOT NULL` that only a partition has, validated or `NOT VALID`. It reports a `CHECK` of a partition as `unsupported`.
- **Cause:** `objects.sql` reads `attnotnull` and unvalidated `NOT NULL` constraints only of the partitioned table.
- **Open:** No fix was attempted.
- **Left to try:** A note of `check` for each such column. An `unsupported` object would make `start` refuse a source that it accepts today.
- **Test:** `not_null_of_one_partition_is_omitted.py` in testing/knownbugs, an expected failure.
- **Cost:** After the cutover, Ordex accepts a NULL that the source would refuse.
