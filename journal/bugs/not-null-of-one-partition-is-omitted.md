# A `NOT NULL` of one partition is omitted without a finding

- **Found by:** An independent tester of recent fixes (a model). Release 0.4 has it too.
- **Symptom:** `check` names no `NOT NULL` that only a partition has, validated or `NOT VALID`. It reports a `CHECK` of a partition as `unsupported`.
- **Cause:** `objects.sql` reads `attnotnull` and unvalidated `NOT NULL` constraints only of the partitioned table.
- **Fix:** `check` reports each such column as `unsupported`, as it does a `CHECK` of a partition. An equal `CHECK` of the table counts as its `NOT NULL`. A note would let `start` lose the constraint by default.
- **Rejected, without a trial:** A `CHECK` with the partition's condition. Ordex cannot evaluate a hash partition's, and compares text in another order.
- **Test:** `TestNotNullOfOnlyAPartitionIsUnsupported`, seen to fail without the fix.
- **Cost:** Such a source needs the constraint on the partitioned table, or `--skip-unsupported`.
