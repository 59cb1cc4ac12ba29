# date_trunc used one offset of an abbreviation that has had several

- **Found by:** An independent tester of fixes (a model).
- **Symptom:** Under Europe/Dublin, `date_trunc('day', ts, 'IST')` of a winter time was an hour before PostgreSQL's. `MSK` had the same mistake in every session.
- **Cause:** PostgreSQL truncates in the zone that such an abbreviation belongs to.
- **Fix:** So does cluster version 3. Stored indexes keep their results through the [legacy rules](go-unicode-rules-differ-from-postgres.md).
- **Test:** `session/testdata/rare_values.sql`.
- **Cost:** That of the legacy rules.
