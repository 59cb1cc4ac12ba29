# Warnings accumulated in the output buffer

- Found by: an independent tester of the gateway under stress (a model).
- Symptom: 5 million warnings of one statement took a gateway to 690 MiB.
- Cause: `SendNotice` neither flushed nor reserved.
- Fix: it flushes a full buffer. The script now peaks at 70 MiB.
- Test: `testWarningsAreSent`.
- Cost: a client that does not read blocks a statement that raises many warnings, as in PostgreSQL.
