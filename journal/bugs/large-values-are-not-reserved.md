# Large values were reserved too late or never

- Found by: an independent tester of the gateway under stress (a model).
- Symptom: seven kinds of statement took a gateway with a limit of 256 MiB to between 320 and 745 MiB.
- Cause: a substring kept its whole argument alive; sets, nested arrays and the operands of store filters were not held; aggregates and index entries were reserved after
  the whole row; the fields of a jsonb object and split keys were not reserved.
- Fix: a small result of a large computed argument is copied. The others reserve before or while they allocate.
- Test: `TestLargeValuesAreReserved`, `TestSubstringDoesNotRetainComputedArgument`, `TestEntriesOfLargeRowAreReservedAsTheyAreWritten`,
  and the trigger `aggregate states of one row` in `testing/memorylimit`.
- Cost: one more pass over a text of 4 KiB or more that becomes jsonb (not timed). Store filters with more than 32 MiB of operands, and more than about 2 million
  split keys in one transaction, get 54000.
