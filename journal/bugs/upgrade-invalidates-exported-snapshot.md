# `admin upgrade` invalidated exported snapshots

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `SET TRANSACTION SNAPSHOT` gave 42704 for a name from before `admin upgrade`, although its exporter was open.
- **Cause:** Cluster version 5 accepted only its own names, with a checksum and a process ID.
- **Fix:** It also accepts the earlier form, if a session that began before `admin upgrade` still exports that snapshot. The name has no process ID, so the importer asks every gateway.
- **Failed:** Accepting the earlier form for any retained timestamp [imported names that a client had built](built-snapshot-name-is-imported-again.md).
- **Test:** `TestExportedSnapshotOutlastsUpgrade` in `sql/publisher`.
- **Cost:** Such an import makes one call through meta, and fails with 58000 if the exporter's gateway does not answer.
