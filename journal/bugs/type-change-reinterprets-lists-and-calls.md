# A change of type reinterpreted lists and calls

- **Found by:** An independent tester of clients (a model).
- **Symptom:** The rows of `rate real CHECK (rate IN (0.07, 0.19))` violated it as `double precision`. `round(score)` rounded halves differently after a change from `integer` to `numeric`.
- **Cause:** [The change](type-change-reinterprets-literals-of-constraints.md) wrote out the implicit casts only of operators and conditional expressions with a numeric result.
- **Fix:** It also writes those of a function that would get another overload, and those of a list of reals that widens. A comparison of 462 changes with PostgreSQL also found a missing cast of a `smallint` before `%`, and a wrong one in `NULLIF` of a `real`.
- **Rejected:** Casting the list for every new type, as PostgreSQL does. The rows would then violate it after a change between `real` and `numeric`, which works.
- **Test:** `converted_literals.sql`.
- **Cost:** None.
