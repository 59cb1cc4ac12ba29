# Planning copied the expressions of indexes without a reservation

- Found by: an independent tester of stored definitions (a model).
- Symptom: a query of 23 KB took a gateway past three times its memory limit.
- Cause: each reference to a table copies the expressions of its indexes.
- Fix: the optimizer reserves 256 bytes for each term before it copies. At a limit of 256 MiB, the resident size of the gateway still peaked at 341 MiB before the refusal, and at 348 MiB with 128 bytes (one run each).
- Test: `TestCopiesOfIndexExpressionReserveMemory`.
- Cost: one more walk of each expression (not timed). Such a query gets 53000.
- Second cause: a heap profile at that peak had 262 MB in `Slots.AddTable`, which copied the name of each computed column, that is its SQL, for each reference to the table.
  A long name is now shared (`TestSlotsShareLongNameOfIndexExpression`). The peak is 144 MiB (one run).
