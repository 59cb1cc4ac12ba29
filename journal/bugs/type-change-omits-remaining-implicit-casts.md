# A change of type omitted some implicit casts of a constraint

- **Found by:** An independent reviewer of [the fix for calls](type-change-reinterprets-lists-and-calls.md) (a model), with random changes.
- **Symptom:** `coalesce(value, 0) <> 2` accepted 2.1 after a change from `smallint` to `numeric`, where PostgreSQL rounds it. `value = 2.1` and `value = ANY (ARRAY[1, 2.1])` refused 2.1
  after one from `integer` to `real`. A change between text and a number gave 42883 under `LIKE` or `BETWEEN`.
- **Cause:** The binder compares different types directly, so no comparison had a cast that the change could write out. Branches were covered only with a numeric result.
- **Fix:** Every comparison, including `ANY`, `IN`, `BETWEEN`, rows and patterns, is reduced to pairs of operands, and one rule gives PostgreSQL's cast of each.
  Casts are written from the inside out, and both bindings are repeated after each round, which replaced the bookkeeping of types.
- **Measured:** 2,667 changes of about 120 expressions beside PostgreSQL 18. Before, 75 accepted other rows and 191 were refused. Now 3 and 4.
  The 3 are lists between `real` and other fractional types, where PostgreSQL's constraint refuses its own constants. The 4 get a clear error: an integer to `text` in `substring`, or in an array after `ANY`.
- **Rejected:** PostgreSQL's cast of a widened integer in `COALESCE`, which only refuses large values. Casting a `varchar` in every equality: an index with `state = 'open'` could not follow a change to an enum.
- **Test:** `converted_literals.sql`, which fails without the fix, and `TestTypeChangeOmitsCastsThatRefuseIntendedValues`.
- **Cost:** A `BETWEEN` that needs a cast is stored as two comparisons. After a change from a float to an exact type, a constant other than 0 is compared in `double precision`, as in PostgreSQL,
  so a query may have to write that cast to use a partial index.
