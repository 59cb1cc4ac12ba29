# A waiting setval assigned an outdated maximum

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `setval(sequence, (SELECT max(id) ...))` waited for a migration that inserted rows, and the sequence then repeated their IDs.
- **Cause:** Its argument was computed before the wait.
- **Fix:** A query that reads a table and has waited for the lock of a table or a sequence assigns nothing, and runs again at a new snapshot.
- **Test:** `TestWaitingSetvalReadsAgain`.
- **Cost:** It gives 40001 if it cannot run again: at a fixed snapshot, after its first row, or in a write that is not the transaction's first statement.
- **As in PostgreSQL:** `setval` of a sequence that is not that of a serial or identity column takes no lock of a table.
