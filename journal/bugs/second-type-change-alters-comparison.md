# A second change of type alters a comparison with a constant

- **Found by:** The developer and an independent tester of [the fix for redundant casts](type-change-keeps-redundant-cast.md) (models), with chains of changes beside PostgreSQL. With a written cast it is a regression of that fix.
- **Symptom:** After changes from `text` to `char(3)` to `varchar`, a `CHECK` or a partial index with `value = 'a'` or `CASE value WHEN 'a'` took `'a '` for `'a'`. After changes from `numeric` to `integer` to `text`, `CHECK (value::numeric IN (1, 2))` refused `'1.0'`. PostgreSQL does neither.
- **Cause:** PostgreSQL stores the type of a constant, and the cast of an integer beside a fraction. A definition has neither, so after the first change the comparison has the column's new type.
- **Fix:** The first change writes the cast that PostgreSQL adds then: of a `text` that becomes a `char(n)` beside a literal, and of a fraction that becomes an integer. The literals of `CASE value WHEN`, and those beside a `real`, get their old type.
  An index no longer keeps a written cast between `text` and `varchar` where it decides about padding.
  The planner's proofs take a comparison of integers or of `char(n)` values for that of their casts to `numeric` or `text`, so a query and an `ON CONFLICT` without the cast still match the index. An escrow update checks a bound through the cast.
- **Tried:** The first fix left indexes without the cast, since queries no longer matched them, and covered a fraction only with a written cast. For a `real` it cast either the column or its constants, and other chains then differed: it takes both.
  Removing every written cast to `varchar` from an index: 30 indexes lost a match that PostgreSQL has. Casting the value of a `CASE` to `double precision` instead of its literals: chains that only pass through a float then differed.
- **Rejected:** PostgreSQL's type of a quoted constant between `real` and `numeric`. `CHECK (value = '2.1')` would refuse its own rows, as [a list would](type-change-reinterprets-lists-and-calls.md).
- **Measured:** 7,056 combinations of a condition and up to three changes between text types, beside PostgreSQL 18: 176 accepted other rows before, and now none. Of 11,520 with up to two changes of a number, 280 did, and now 124.
  Each of those has constants after `IN` or in quotes, and a change between `real` and `numeric` or, for `IN`, from `double precision`. The lists are an exception of docs/sql.md, and the quoted constants [an open bug](quoted-constant-follows-change-of-real.md).
- **Test:** `converted_literals.sql`, `TestQueryWithoutCastMatchesIndexAfterChangeToPaddedTextOrInteger`, `TestProverComparesThroughWideningCasts`, and a case of `TestEscrow`.
- **Cost:** The definition shows the cast, as in PostgreSQL. Also as there, a query must then write it to match an index in a few forms: `NULLIF` or the result of a `CASE` after a change to `char(n)`, a list or a quoted constant after a change from a float to an exact number, and a comparison after changes from `numeric` to an integer to a float.
  `CASE value WHEN '2'` no longer follows changes from a float to an integer to a text, which PostgreSQL refuses too.
