# An index of many expressions exhausted a gateway

- Found by: an independent tester of stored definitions (a model).
- Symptom: one CREATE INDEX of 3 MB took a gateway past three times its memory limit.
- Cause: the limits on terms and on copies of enums applied to each of up to 32 expressions.
- Fix: they apply to the sum over an index.
- Test: `testExpansionsAreBounded`.
- Cost: an index with more than 200,000 terms in all gets 54001, also in the restore of a dump and in a change of the type of its columns.
