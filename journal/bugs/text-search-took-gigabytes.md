# One text search took gigabytes in a gateway or a store

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A phrase of 8,000 terms that was nested to the right took over a gigabyte, also in every store during `CREATE INDEX` with that predicate. So did `ts_rank_cd` with 15,001 prefixes, and a GIN search for 8,000 nested alternatives, which also ignored `statement_timeout`.
- **Cause:** A phrase held the positions of its left operand at each level of the recursion. `ts_rank_cd` listed the matching terms of each lexeme. Neither reserved anything. Each union of a GIN search copied all its terms, and the stack kept the copies.
- **Fix:** A phrase evaluates its larger operand first, so at most 15 results are held. Matching and ranking reserve what they hold, and count the work of merges. The same reservation bounds a chain of negations at large distances, whose result grew with each term. A union of a GIN search refers to its operands, so the search takes linear time and memory. Its prefixes are reserved too. Lower limits on the size of a `tsquery` would have refused stored values.
- **Test:** `TestTextSearchReservesItsMemory` and `TestNestedAlternativesTakeLinearMemory`.
- **Cost:** A search in an index expression gets 54000 above 16 MiB, unless the row's entry exists already.
