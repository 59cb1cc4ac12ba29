# A COPY of several large rows failed on a small gateway

- **Found by:** an independent tester of dumps (a model).
- **Symptom:** `COPY` of 10 rows with 2 MB of `bytea` always gave 53000 on an idle gateway of 128 MiB.
- **Cause:** The transaction reserved its buffer and two running flushes. Beside the input's reservation of cb36071 these exceeded the pool, and it waited for memory that it held itself. 54cac33 and fc0a8e1 had repaired only single rows.
- **Fix:** Before its writes take the pool above one half, a transaction waits for its running flushes and reuses their memory.
- **Test:** `TestCopyOfSeveralLargeRowsFitsSmallGateway`.
- **Cost:** While the pool is over half full, a large transaction overlaps fewer flushes. This was not timed.
