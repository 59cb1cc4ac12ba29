# A cached plan kept a literal of an earlier statement

- **Found by:** An independent tester of queries (a model).
- **Symptom:** A query with a literal in a `WITH` query or a named window, which a repeated key of `ORDER BY` or `GROUP BY` also read, used
  the literal of the first statement with that text. `SELECT nextval('s') * 1 ... ORDER BY nextval('s') * 1` called the function twice per
  row after the same text had run with two different literals.
- **Cause:** The cache took a literal that was a parameter anywhere to be one everywhere, although such a clause is bound at each use. It
  also ignored that the binder compares the syntax of keys, literals included.
- **Fix:** The binder lists each literal that it binds as a constant or compares (`Statement.FixedLiterals`), and a plan serves only texts
  with those values.
- **Test:** `TestCachedPlanEqualsNewPlan`, and `TestCachedPlanFindsSequenceWithNameOfSystemRelation` for the name that `nextval` inspects.
- **Cost:** Such statements get one plan for each value of those literals.
