# A snapshot that was never exported could be imported

- **Found by:** An independent tester of backups and change streams (a model).
- **Symptom:** `SET TRANSACTION SNAPSHOT` accepted an exported name with any other retained timestamp in it.
- **Cause:** A name was a constant and a timestamp.
- **Fix:** From cluster version 5 on, its first part is a checksum of the cluster's ID and the timestamp. That is no privilege check: an
  import has the present privileges, as `ordex.read_time` has. A name stays valid after its exporter's end, while its snapshot is retained.
- **Test:** `TestSnapshotThatWasNeverExportedIsRefused`.
- **Cost:** A name that was exported before `admin upgrade` could not be imported after it, which is [fixed](upgrade-invalidates-exported-snapshot.md).
