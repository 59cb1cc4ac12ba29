# `admin upgrade` invalidates an exported snapshot

- **Found by:** An independent tester of the operator's tools (a model). It is the cost of [a fix](snapshot-that-was-never-exported-is-imported.md).
- **Symptom:** A snapshot that was exported before `admin upgrade` gives 42704 after it, although its transaction is open.
- **Cause:** Cluster version 5 accepts only names with a checksum and the exporter's process ID.
- **Open:** No fix was attempted. Accepting every name of the old form would again import snapshots that were never exported.
- **Left to try:** For such a name, ask every gateway whether one of its sessions has exported that timestamp.
- **Test:** `admin_upgrade_invalidates_exported_snapshot.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
