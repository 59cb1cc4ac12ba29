# A busy subscriber of two imports is invalidated

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A PostgreSQL subscriber with `wal_sender_timeout = 0` applied two imports in a row, and a table of over a tenth of each disk was dropped. Two minutes into the second import, its slot was invalidated.
- **Cause:** A regression of [the limit for connected consumers](connected-consumer-keeps-dropped-tables.md), under which records after an unconfirmed import are no progress. PostgreSQL confirms
  only when it has nothing left to apply, or when it is asked. The stream asked only after half of `wal_sender_timeout`.
- **Fix:** While an import is unconfirmed, the stream asks for a reply every 10 s.
- **Rejected:** Counting the rows of every import as progress. A consumer that never confirms would then keep the dropped tables of a repeated import.
- **Test:** `TestBusyConsumerIsAskedToConfirmAnImport`.
- **Cost:** One keepalive in 10 s during that time.
