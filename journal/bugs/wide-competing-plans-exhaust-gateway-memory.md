# Nested competing plans with many columns or long conditions exhausted a gateway's memory

- **Found by:** An independent tester of [the fix for nested competing plans](nested-competing-plans-exhaust-gateway-memory.md) (a model). It precedes that fix.
- **Symptom:** A chain of 12 `WITH` queries with 150 computed columns each took a gateway of 128 MiB to 288 MiB, and a `statement_timeout` of 6 s ended it after 10.8 s.
  An `IN` list of 400 values in each query took it to 138 MiB.
- **Cause:** The bound counted the copies of queries, whatever their size.
- **Fix:** The emitter also adds no competing plans after 50,000 terms of expressions and columns of tables. The first chain now peaks at 118 MiB and ends after 6.3 s, and the second at 114 MiB.
- **Test:** `TestNestedCompetingPlansWithLongConditionsAreBounded`, whose plan has 36 MiB without the fix.
- **Cost:** The rest of such a statement runs only its preferred plans (not timed).
