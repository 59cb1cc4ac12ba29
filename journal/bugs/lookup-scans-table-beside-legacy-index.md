# Lookups scanned tables beside a legacy index

- **Found by** an independent reviewer of fixes (a model).
- **How it showed:** After `admin upgrade`, an old index on `lower(email)` made statements ignore newer indexes on `lower`, also in other tables.
- **Cause:** The [former functions](go-unicode-rules-differ-from-postgres.md) were chosen for each statement and column, so new indexes and statements disagreed.
- **Fix:** While an unmarked index, CHECK or default calls a function with a legacy variant, and no marked one does, all statements and new definitions use all legacy variants. The choice derives from the catalog, so cached plans follow it. Where a restore has brought both kinds together, only statements on a table with a legacy definition use them. A dump forces the mark of each definition.
- **Test:** `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes`.
- **Rejected:** A choice for each function. A definition has one mark, so a new one with two functions would bring both kinds together without any restore.
- **Cost:** One old definition keeps the former results of all seven functions, and a new index with one of them accepts the zone `localtime` in a column. With both kinds, a statement on a legacy table is bound twice, and cannot use revised indexes. Loading a table parses the definitions that may have such a call. Not timed.
