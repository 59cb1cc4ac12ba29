# Sorts and indexes cut a `pg_lsn` at its first zero byte

- **Found by:** An independent tester of queries (a model).
- **Symptom:** A sort of 64 or more rows by a `pg_lsn` gave wrong counts or panicked. A query that read an index on a `pg_lsn` expression got XX001, and a duplicate in a unique one panicked.
- **Cause:** A key has the 8 bytes without escapes, under the tag of text, and decoding stopped at the first zero byte. The hash bucket of a lookup was computed from that part too.
- **Fix:** Gateways find the end of such a column by its type. Escaping the bytes would have changed stored keys, which old nodes keep writing, so existing indexes would have had to be dropped. The stored bytes already have the right order, and now work as they are. A store gets no filter or aggregation that decodes such an index, and before cluster version 4 none with a `pg_lsn` at all.
- **Test:** `TestKeysOfEveryKindRoundTrip`, which fails for a kind without samples, and `log_positions.sql`.
- **Cost:** The gateway filters the entries of an index with a `pg_lsn` key itself.
