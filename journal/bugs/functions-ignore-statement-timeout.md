# Functions ignored statement_timeout

- Found by: an independent tester of the gateway under stress (a model).
- Symptom: `btrim`, `LIKE` and rows of expensive functions still ran 11 s after a timeout of 1 s.
- Cause: cancellation was checked once in 256 rows, and never within a row. `btrim` was quadratic for a long set that is not ASCII.
- Fix: expressions count their work (bytes of arguments, digits of large numerics, steps of `LIKE`, of regular expressions and of array searches), and ask
  `Context.Interrupter` after each 2^20 units. The planner gives up folding at the first such check. Trimming uses a map for a long set. A pattern that fails
  to compile is cached like one that succeeds. The expressions of indexes are interrupted in writing statements and `COPY`, and in an index build within a transaction.
  Window frames, aggregates, `jsonb_set` and `@>` count their work too. One compilation of a pattern and one normalization of jsonb are not interrupted: they took more than 6 s
  (2,000 `\S` with `~*`) and about 2 s (6 MB nested 120 deep).
- Test: `TestLongEvaluationIsInterrupted`, `TestTrimWithLongCutset`, `TestTimeoutEndsIndexExpression`.
- Cost: one addition and one comparison for each call with an argument of variable size (not timed). A regular expression whose size times that of the text exceeds 2^24
  reads the text through a reader, without the search for a literal prefix.
- Regression: the first version read the empty result of a failed numeric operation, so a division by zero ended its connection. The comparison with PostgreSQL found it (`TestFailedNumericOperationCountsNoWork`).
