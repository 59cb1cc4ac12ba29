# A recovery of meta deleted old rows that had left a store of 0.4

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** Meta had the new binary, and the stores still ran 0.4. Ranges moved while meta's survivor was down, and two stores missed the survey. After their return, the recovery finished with
  950 of 1,200 old rows. With the new binary on the stores, none was lost.
- **Cause:** A confirmed group counts as lagging, and gets keys from an intact owner only if that owner's `min_route_version` shows a move. A store of 0.4 omits that field.
- **Fix:** After meta's loss, an owner that omits it may have moved keys.
- **Test:** The case "store of 0.4 has moved all" of `TestSearchForLostMoves`.
- **Cost:** If such an owner has deleted all rows of a range, and a lagging group still has an outdated copy of it, that copy is used, as with an owner that has moved another range.
