# The lag of a standby was never exported

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** No process exported `ordex_standby_lag_seconds`, so `OrdexStandbyLags` could not fire.
- **Cause:** Nothing stored the applied time. The series also ended with each failed attempt of the follower.
- **Fix:** Every gateway of a standby reads the time of the last applied log file, whether or not it owns the slot.
- **Test:** `TestStandbyExportsItsLagUntilThePromotion`.
- **Cost:** Each gateway of a standby reads two files of the archive each second.
