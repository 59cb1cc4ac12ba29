# Nested exception handlers exhausted the memory

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A `DO` block of 28 kB took over a gigabyte outside every budget.
- **Cause:** A running handler keeps its error, but only the message was counted. Nor were the arguments of `EXECUTE`, the parameters of a
  loop's query, and the former values that each finished statement kept as its parameters.
- **Fix:** The first three count against the budget while they are kept, and the last are cleared.
- **Test:** `TestSessions`, "DO counts what it keeps outside of variables".
- **Cost:** None.
