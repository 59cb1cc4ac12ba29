# A writer of a moved or new table missed a publication

- **Found by:** An independent tester of recent fixes (a model), once. A developer repeated it by delaying meta's messages to the writer's gateway.
- **Symptom:** A `REPEATABLE READ` or `SERIALIZABLE` transaction created a table in a schema or moved one there, and another published that schema. The slot lacked the first one's later writes and `TRUNCATE` of the table. At any level, it could get an earlier update of a moved table without a replica identity.
- **Cause:** The publication locks only the tables of the committed catalog, so no lock brought its commit to the gateway's view. `TRUNCATE` compared publications only when it took a lock, and for the committed schema. A commit without events is decoded from its index entries.
- **Fix:** A write or `TRUNCATE` of such a table refreshes the view and then compares publications. A commit that has written a moved table always has an event.
- **Test:** `TestWriterOfMovedOrNewTableNoticesPublication`.
- **Cost:** One call to meta for each statement that writes a table which its transaction has created or moved. On a loaded machine, 2,000 such inserts took 3.9, 5.4, 4.5 and 4.3 s, against 3.0, 4.3, 6.5 and 3.7 s.
