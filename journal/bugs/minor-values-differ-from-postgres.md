# Rare inputs gave other values than in PostgreSQL

- **Found by** an independent tester of clients (a model).
- **How it showed:** `SET TIME ZONE INTERVAL '-8' HOUR`, `PM` before the time, `\d{02}`, `[[=a=]]`, `[[.-.]]`, `LIKE ANY` with `char(n)` patterns, and `power` with a large exponent.
- **Cause:** the unit was dropped; `PM` was applied before the clock was read; Go reads those patterns differently; the padding was kept; `math.Pow` rounds at each squaring.
- **Fix:** each case follows PostgreSQL, and named collating elements are refused. `power` computes with pairs of floats, which left 33 of 29,951 random arguments one unit in the last place from PostgreSQL. Doing so everywhere changed the keys of [stored indexes](upgrade-corrupts-expression-indexes.md), so those keep `math.Pow` through [legacy rules](go-unicode-rules-differ-from-postgres.md). The C library's `pow` would make keys depend on the host. The prefix that a pattern implies now reads `{01}` as a bound too.
- **Test:** `session/testdata/rare_values.sql` and `differential/testdata/unicode.sql`.
- **Cost:** an index on one of the three regular expression forms held wrong values, and needs `admin check`.
