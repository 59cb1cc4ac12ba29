# A snapshot could be imported after its exporter had ended

- **Found by:** The developer of the fixes to schema changes (a model), as what they leave.
- **Symptom:** The import succeeded after the exporter's commit. PostgreSQL gives 42704.
- **Cause:** A name was a timestamp with a checksum, and no node recorded the open exporters.
- **Fix:** From cluster version 5 on, the name also has the exporter's process ID, and the importer asks that session. If its gateway is known but does not answer, the
  exporter counts as open, so a slow gateway fails no import.
- **Test:** `TestSnapshotOfAnEndedExporterIsRefused` in `sql/transaction`.
- **Cost:** An import from another gateway makes one call through meta.
