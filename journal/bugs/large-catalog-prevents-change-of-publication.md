# A large catalog prevents the change of a publication

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With 50 tables of 1 MB of definitions each, `ALTER`, `CREATE` and `DROP PUBLICATION` for all tables got 54000.
- **Cause:** To [refuse writers with an earlier snapshot](publication-change-drops-open-deletion.md), the commit stored a new version of each affected table.
- **Fix:** It only locks them. A writer or a schema change that has its lock compares the table's publications in its snapshot with the latest ones.
  An edit that raises versions inside meta was not built: meta's history, the gateways' feed and a standby's commit would still carry all descriptors.
- **Test:** `TestPublicationChangeStoresNoTable`, `TestFixedSnapshotCannotMissChangeOfPublication`.
- **Cost:** One comparison of catalog versions for each written table of a statement. Gateways of 0.4 do not make it, so [some tables still get a version](old-gateway-missed-change-of-publication.md) before the upgrade.
