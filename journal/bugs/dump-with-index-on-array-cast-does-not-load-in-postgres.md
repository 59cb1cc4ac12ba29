# PostgreSQL refuses the dump of an index on a cast of an array

- **Found by:** An independent tester of the operator's tools (a model). Release 0.4 has it too.
- **Symptom:** PostgreSQL gives 42P17 for a dumped index on `tags::text`, and `dump` does not name it. Ordex loads the dump.
- **Cause:** The casts between an array and text, and from text to an interval, are immutable in Ordex and stable in PostgreSQL.
- **Fix:** The gateway lists such indexes, and `dump` names them.
- **Rejected:** Making the casts stable, which would refuse indexes that work.
- **Test:** `TestDumpNamesExactlyTheIndexesThatPostgresRefuses`, which fails without the fix.
- **Cost:** One more call per dump. A gateway of 0.4 or earlier lists no index.
