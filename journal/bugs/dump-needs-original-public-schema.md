# A dump depended on the original schema public

- **Found by:** `TestRandomSchemasAreRestored`.
- **Symptom:** A restore into a cluster that had renamed or dropped `public` failed with 3F000. A renamed `public` was restored without `USAGE` for `PUBLIC`.
- **Cause:** A dump does not create the built-in schema, and left out its initial grant under any name.
- **Fix:** `ordex restore` creates the schema when a statement needs it, and the dump states the grant of a renamed one.
- **Test:** `TestDumpIsRestoredWithoutOriginalPublicSchema`.
- **Cost:** psql still needs the schema. A dump without `public` leaves the target's in place.
