# A CHECK was judged again during a migration

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A row that had passed `CHECK (expires_at > now())` in the source stopped `start` with 23514. So did the deletion of one of two equal rows that failed a `NOT VALID` constraint.
- **Cause:** The constraints were active while the changes were applied, and equal rows are deleted and inserted again.
- **Fix:** Such constraints are added as `NOT VALID` in the cutover's transaction. Those that are valid in the source are validated afterwards, if the rows allow it. A volatile one is not, since its side effects would run as a superuser.
- **Test:** `TestChecksAreNotJudgedAgain` and `TestChecksWithSideEffectsAreNotEvaluated`.
- **Cost:** `cutover` returns later by the time of that validation, during which Ordex is usable.
