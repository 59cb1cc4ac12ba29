# Scans of pg_stat_activity were not reserved

- Found by: an independent tester of the gateway under stress (a model).
- Symptom: 124 cursors over 1,800 sessions of other gateways took a gateway above its limit.
- Cause: a scan reserved 256 bytes for a session of up to 1.3 KB, only after it had built the list, and the scans of one statement shared one reservation.
- Fix: a scan first reserves the size of the gateway's previous list, at most 8 lists are built at once, and the texts from other gateways count. Every generator now holds
  its memory until its last row (`Context.Retain`).
- Test: `TestScansOfSessionsAreReserved`.
- Cost: scans beyond 8 wait for each other. A list above 1 MiB or 1/256 of the pool is a large statement, and so is refused when the pool is three quarters full.
