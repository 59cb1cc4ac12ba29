# A snapshot name that a client had built was imported again

- **Found by:** An independent tester of fixes (a model). It was a regression of [a fix](upgrade-invalidates-exported-snapshot.md), and never released.
- **Symptom:** At cluster version 5, any role could import any retained timestamp, without an exporter. It read what `ordex.read_time` also gives, with its present privileges.
- **Cause:** A name in the form of release 0.4 was accepted unchecked. It needs only the cluster's ID, which `ordex_last_recovery()` gave to every role.
- **Fix:** Such a name needs an open exporter whose session began before `admin upgrade`. `ordex_last_recovery()` needs `REPLICATION`, as `IDENTIFY_SYSTEM` does.
- **Test:** `TestSnapshotNameBuiltFromSystemIDIsRefused` in `sql/transaction`, and the end of `TestExportedSnapshotOutlastsUpgrade` in `sql/publisher`.
- **Cost:** See that fix.
