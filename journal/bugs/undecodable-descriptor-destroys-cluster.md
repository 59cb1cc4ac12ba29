# One CREATE VIEW made the cluster unusable

- **Found by:** independent testers of operations and of transactions (models).
- **How it showed:** After `CREATE VIEW v AS SELECT current_user`, or a `timestamp(0)` default that rounds past the last timestamp, every statement and login failed, also after a restart.
- **Cause:** Decoding a column applied the rules for new table columns and for client input, which view columns and computed defaults need not meet. Nothing decoded a descriptor before its commit.
- **Fix:** Decoding enforces no policy (`types.DecodeStoredValue`, and the vector types in `StoredType.Decode`). `EncodeDescriptor` decodes its result. Rounding a timestamp checks the range.
- **Test:** `TestViewWithAnyColumnTypeLoads`, `TestMissingValueOutsideInputLimitsLoads`, `TestDescriptorThatDoesNotLoadIsNotEncoded`, `testCatalogStaysReadable`. By hand: a cluster that d01c3c0 had left with three such views, two such defaults and a catalog of 66 MiB opened with its 1,000 rows.
- **Cost:** At cluster version 2, such a view gets 0A000, since an older gateway could not load it. A `void` column gets 42P16, as in PostgreSQL. Each encoding also decodes.
- **Rejected:** Skipping undecodable entries, which would disable their foreign keys.
