# The dump of an upgraded CHECK failed in the database's zone

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** A row that had passed `CHECK (at >= '2020-01-01')` of d01c3c0 in UTC failed the restore with 23514 if the database had another zone.
- **Cause:** The target fixed the literal in that zone, so the constraint was immutable there, and the load evaluated it.
- **Fix:** The source decides which constraints are mutable, and the dump adds them after the rows.
- **Test:** `TestRowsThatPassedMutableChecksAreRestored`, and `TestUpgradedCheckIsRestoredInAnotherZone`.
- **Cost:** Such a constraint is restored as `NOT VALID`, with a warning from the dump.
