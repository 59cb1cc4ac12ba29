# A migration omitted a unique key whose name was taken

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A renamed table of a rehearsal had kept its index. `check` passed, and Ordex accepted duplicates after the cutover.
- **Cause:** Any refusal of a duplicate name counted as "the object exists".
- **Fix:** The existing object must have the same kind and table. Otherwise `check` reports an error, also for indexes, views, sequences, types and tables.
- **Test:** `TestNamesOfOtherObjectsInTargetAreRefused`.
- **Cost:** One query for each object that exists in Ordex.
