# A restore changed 'now' that is compared with a date and a timestamp

- Found by: an independent tester of stored definitions (a model).
- Symptom: a view of d01c3c0 with `'now' BETWEEN starts_at AND ends_on` lost the rows of the last day after a restore.
- Cause: the dump cast the literal to the widest of its types, for all comparisons.
- Fix: such a BETWEEN or IN is expanded, and bound again, so that each copy gets its own cast.
- Test: `TestClockLiteralKeepsTypeOfEachComparison`.
- Cost: the printed definition is longer.
