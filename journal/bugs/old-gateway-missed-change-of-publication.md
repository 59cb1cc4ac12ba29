# A gateway of 0.4 missed a change of a publication

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** During a rolling upgrade, a keyless table joined a publication through a new gateway. A gateway of 0.4 then committed a `DELETE` under an earlier snapshot, and no slot had it.
- **Cause:** Since [the tables keep their versions](large-catalog-prevents-change-of-publication.md), only a comparison that 0.4 lacks refused such a writer.
- **Fix:** Before `admin upgrade`, the commit gives a new version to each affected table whose updates or deletions are now refused.
- **Test:** `TestGatewayOfVersion4CannotMissChangeOfPublication`.
- **Cost:** Until the upgrade, the definitions of those tables must fit in one commit, which is 46 MiB, and at a fixed snapshot a concurrent change of one, even `ANALYZE`, gives 40001.
