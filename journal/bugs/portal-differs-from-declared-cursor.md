# A portal differed from a declared cursor

- **Found by** an independent tester of clients (a model).
- **How it showed:** a bound portal read the rows as of its first Execute, and with `FOR UPDATE` saw later inserts of its transaction. A FETCH under a row limit advanced its cursor only by the rows sent.
- **Cause:** Bind took no snapshot, and FETCH takes its rows on demand.
- **Fix:** in a block, Sync and Flush start each bound SELECT; a plain read computes no row yet. The next FETCH or MOVE first completes an earlier FETCH, whose rows are held if its portal is open, and otherwise skipped.
- **Test:** `testBoundSnapshot`, and the exchanges of `TestProtocol`.
- **Cost:** a bound locking SELECT takes its locks at that Sync, as `DECLARE` does.
