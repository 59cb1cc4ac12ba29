# A dump had a sequence value that setval refuses

- **Found by** an independent tester of backups (a model).
- **Symptom.** The restore failed after an import of a column's highest value, or after narrowing a `bigserial`.
- **Cause.** The sequence was beyond its bounds, and the dump wrote that value.
- **Fix.** An import stops at the bound. A dump writes such a sequence as exhausted, with options that fit its type.
- **Test.** `TestRestoredSequencesContinue` for the value, `TestShortenedNamesAndNarrowedBoundsOfSequencesAreRestored` for the options, and `TestImportStopsSequencesAtTheirBounds`.
- **Cost.** None.
