# A time zone in the URL made verify fail at random

- **Found by:** An independent tester of migration (a model).
- **Symptom:** With `TimeZone=...`, equal rows were reported as different.
- **Cause:** Both that parameter and `timezone` were sent, in random order.
- **Fix:** The settings of the migration replace those of the URL in any case.
- **Test:** `TestSettingsOfURLAreOverriddenInAnyCase`.
- **Cost:** None.
