# An import aborted the import of the owner of its sequence

- **Found by:** An independent tester of sequences and tools (a model).
- **Symptom:** 55006 for an import whose serial sequence another import had advanced.
- **Cause:** The position of the sequence was part of the compared table definition.
- **Fix:** The comparison ignores it. The publication already used the current one.
- **Test:** `TestImportOutlastsMoveOfItsSequence`.
- **Cost:** None.
