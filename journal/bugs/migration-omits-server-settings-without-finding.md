# A migration omitted the source's server settings without a finding

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A time zone or search path in `postgresql.conf` did not reach Ordex, and `check` did not say so.
- **Cause:** Only the settings of roles and of the database were read.
- **Fix:** `check` has a note for each such setting that changes the behavior of applications.
- **Test:** `TestSettingsOfServerAreReported`.
- **Cost:** None.
