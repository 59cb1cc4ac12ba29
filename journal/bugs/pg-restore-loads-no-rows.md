# pg_restore loaded no rows

- **Found by:** an independent tester of clients (a model).
- **Symptom:** Every `COPY` failed with "received data after the end-of-copy marker".
- **Cause:** An archive has two empty lines after the marker.
- **Fix:** Empty lines after it are skipped. Other data is still refused.
- **Test:** `TestArchiveOfPgDumpLoads`.
- **Cost:** None.
