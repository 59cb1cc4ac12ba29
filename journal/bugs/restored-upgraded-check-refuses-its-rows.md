# A restored CHECK of d01c3c0 refused its rows

- **Found by:** an independent reviewer of the fixes to dumps (a model).
- **Symptom:** After the restore of a dump, a session in UTC could not update a row that passed `CHECK (at >= '2020-01-01')` in the source.
- **Cause:** The source reads the literal in the zone of each session. The restore resolved it once, in that of the database.
- **Fix:** `ordex.keep_clock_literals`, which `ordex restore` sets, also keeps a literal without a zone. Newer definitions are dumped resolved, so they do not change.
- **Test:** `TestLegacyLiteralWithoutZoneFollowsSessionAfterRestore`.
- **Cost:** A user who loads such a dump with psql has to set it, as for `'now'`. PostgreSQL resolves the literal, as it always did.
