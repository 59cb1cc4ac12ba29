# A past read lost the schema public once it was dropped or renamed

- **Found by:** An independent tester of backups and change streams (a model).
- **Symptom:** Unqualified names gave 42P01, or the table of a later schema of the search path.
- **Cause:** `AdoptPrivileges` replaced each built-in object by the present one.
- **Fix:** It copies only the owner and the grants, as for other schemas.
- **Test:** `TestReadTimeFindsDroppedPublicSchema`.
- **Cost:** None.
