# A legal row never fitted the COPY of a small gateway

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** `COPY` of one row with 4 MB of `bytea` always gave 53000 on an idle gateway of 128 MiB.
- **Cause:** cb36071 reserved three times the row's text, which left no room for its write.
- **Fix:** The buffer is always reserved, but the two short-lived copies count only up to a quarter of the pool. A first attempt with a third passed `COPY`, but left no room for the batch buffer of an import.
- **Test:** `TestLargeRowsAreRestoredOnSmallGateway`, `TestLargeRowFitsSmallGateway`.
- **Cost:** At most three readers at a time can use more than they have reserved, by up to twice their buffers.
