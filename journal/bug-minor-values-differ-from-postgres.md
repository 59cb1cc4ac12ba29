# Rare inputs gave other values than in PostgreSQL

- **Found by** an independent tester of clients (a model).
- **How it showed:** `SET TIME ZONE INTERVAL '-8' HOUR`, `PM` before the time, `\d{02}`, `[[=a=]]`, `[[.-.]]`, `LIKE ANY` with `char(n)` patterns, and `power` with a large exponent.
- **Cause:** the unit was dropped; `PM` was applied before the clock was read; Go reads those patterns differently; the padding was kept; `math.Pow` rounds at each squaring.
- **Fix:** each case follows PostgreSQL, and named collating elements are refused. `power` computes with pairs of floats. The C library's `pow` was rejected because index keys would depend on the host.
- **Test:** `session/testdata/rare_values.sql` and `differential/testdata/unicode.sql`.
- **Cost:** `power` does more arithmetic (not timed). Of 29,951 random arguments, 33 differed from PostgreSQL, each by one unit in the last place. The result is more exact than before, but its last digits change, so an index on it needs `admin check`.
