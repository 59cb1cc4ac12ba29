# A snapshot can be imported after its exporter has ended

- **Found by:** The developer of the fixes to schema changes (a model), as what they leave.
- **Symptom:** The import succeeded after the exporter's commit. PostgreSQL gives 42704.
- **Cause:** A name is a timestamp with a checksum, and no node records the open exporters.
- **Open:** [The checksum](snapshot-that-was-never-exported-is-imported.md) refuses names that were never exported. The import reads no more than
  `ordex.read_time` does.
- **Left to try:** Name the exporter's gateway and transaction, and ask that gateway.
- **Test:** `snapshot_is_imported_after_its_exporter_ends.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
