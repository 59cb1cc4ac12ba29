# `admin upgrade` invalidated exported snapshots

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `SET TRANSACTION SNAPSHOT` gave 42704 for a name from before `admin upgrade`, although its exporter was open.
- **Cause:** Cluster version 5 accepted only its own names, with a checksum and a process ID.
- **Fix:** It also accepts the earlier form.
- **Test:** `TestExportedSnapshotOutlastsUpgrade` in `sql/publisher`.
- **Cost:** That form names no exporter, so it is valid for any retained timestamp, as in release 0.4. It needs the cluster's ID, and an import has only the present privileges.
