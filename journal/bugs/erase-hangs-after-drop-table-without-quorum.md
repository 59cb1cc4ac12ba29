# An erasure hung after DROP TABLE without a quorum

- **Found by:** An independent tester of [the previous fix](erase-hangs-while-group-has-no-quorum.md) (a model).
- **Symptom:** With two of three stores down, `admin erase` waited without end and named no store.
- **Cause:** It waited for the move that deletes the table's ranges, and called the stores only afterwards.
- **Fix:** That wait fails if a store is silent at two checks, 10 s apart.
- **Test:** `TestEraseFailsWhileAGroupHasNoQuorum` in `tools/admin`.
- **Cost:** An erasure that would have outwaited a longer restart of a store now fails, as it does in its other stages.
