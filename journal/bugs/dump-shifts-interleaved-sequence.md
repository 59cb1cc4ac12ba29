# A dump shifted an interleaved sequence

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** An identity of odd IDs gave even ones after a restore.
- **Cause.** The dump set the sequence to the column's highest value, without rounding it to the series.
- **Fix.** Dumps and imports share `sequence.SkipThrough`, for both directions. The new query also works for a sequence named `owner`.
- **Test.** `TestRestoredSequencesContinue`.
- **Cost.** None.
